/* A thin microphone for micmesh, by sealed UDP. docs/reference/microphone-protocol.md defines the protocol.
 *
 *   cc -std=c99 -O2 device.c -lsodium -o device
 *   export MICMESH_DEVICE_TOKEN=$(micmesh devices add Lectern)
 *   arecord -t raw -f S16_LE -r 16000 -F 10000 | ./device HOST 8720 16000
 *
 * The first part is the whole protocol. It needs only C99 and libsodium, allocates nothing, and does no I/O. On a
 * microcontroller, define MICMESH_NO_MAIN, and call device_capture from the task that reads the microphone, and
 * device_receive from the same task. The second part joins it to standard input and a POSIX socket.
 */
#define _POSIX_C_SOURCE 200809L
#include <sodium.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

enum { ID_BYTES = 8, KEY_BYTES = 32, NONCE_BYTES = 12, HEAD_BYTES = ID_BYTES + NONCE_BYTES, MOST_BYTES = 1400 };
enum { MOST_SAMPLES = 640, REPORT_EVERY_MS = 200, PROMPTLY_EVERY_MS = 15, STALL_MS = 300, CAUGHT_UP_MS = 200 };
enum { SPEED = 4, MOST_SAMPLES_A_SECOND = 128000, BURST_S = 2, AN_ORDER_MS = 250 }; /* for a backlog */
enum { LOST = INT16_MIN }; /* in the ring, a sample that was never captured. None that was has this value. */
enum { LISTENING, STOPPED, STARTING, REFUSED, DISMISSED };

typedef struct {
    /* Set these, and zero the rest, before device_begin. */
    uint8_t token[ID_BYTES + KEY_BYTES];
    uint32_t rate_hz;
    int16_t *ring; /* the last samples: a quarter of a second will do, but an outage loses what it cannot hold */
    size_t ring_samples;
    void (*send)(const uint8_t *datagram, size_t size);

    /* Of the last order, for a lamp or a display. */
    unsigned state;
    char text[256];

    uint64_t run, challenge;
    uint64_t position, sent; /* the next sample to be captured, and the next to be sent */
    uint64_t start, stop;    /* the samples that may be sent */
    bool is_adrift;          /* it has not been answered since it began */
    bool is_open;            /* its window may grow */
    uint64_t floor;          /* while it is shut, the least start of the next */
    bool has_stalled;        /* since its last report */
    uint64_t stalled_at, stalled_at_ms;
    uint64_t resumed_at_ms, resumed_with; /* the end of the first block after that, and its size */
    uint64_t turn;                        /* by which the ring's places are behind the samples' numbers */
    uint64_t allowance, reported, busy_until;
    uint64_t captured_at_ms, report_at_ms;
} Device;

static uint64_t least(uint64_t a, uint64_t b) { return a < b ? a : b; }
static uint64_t most(uint64_t a, uint64_t b) { return a > b ? a : b; }

static uint8_t *put(uint8_t *at, uint64_t number, int bytes) {
    for (int i = 0; i < bytes; i++) *at++ = (uint8_t)(number >> 8 * i);
    return at;
}

static uint64_t field(const uint8_t *message, int index) {
    uint64_t number = 0;
    for (int i = 8; i > 0; i--) number = number << 8 | message[8 * index + i];
    return number;
}

/* Seals, in place, the message that lies between the datagram's head and `end`. */
static void seal_and_send(const Device *device, uint8_t *datagram, const uint8_t *end) {
    uint8_t *nonce = datagram + ID_BYTES, *message = datagram + HEAD_BYTES;
    unsigned long long size;
    memcpy(datagram, device->token, ID_BYTES);
    randombytes_buf(nonce, NONCE_BYTES);
    crypto_aead_chacha20poly1305_ietf_encrypt(message, &size, message, (size_t)(end - message), NULL, 0, NULL, nonce,
                                              device->token + ID_BYTES);
    device->send(datagram, HEAD_BYTES + (size_t)size);
}

static uint8_t *begin_message(const Device *device, uint8_t *datagram, uint8_t kind) {
    return put(put(datagram + HEAD_BYTES, kind, 1), device->run, 8);
}

static uint64_t oldest(const Device *device) { return device->position - least(device->position, device->ring_samples); }

static int16_t *sample(const Device *device, uint64_t number) {
    return &device->ring[(number - device->turn) % device->ring_samples];
}

static uint64_t first_captured(const Device *device, uint64_t first, uint64_t stop) {
    while (first < stop && *sample(device, first) == LOST) first++;
    return first;
}

/* The only way out for sound. It sends what of these samples has been ordered, and is still in the ring. */
static void send_sound(const Device *device, uint64_t first, uint64_t stop) {
    first = most(most(first, device->start), oldest(device));
    stop = least(stop, device->stop);
    while ((first = first_captured(device, first, stop)) < stop) {
        uint8_t datagram[MOST_BYTES], *end = put(begin_message(device, datagram, 'S'), first, 8);
        const uint64_t last = least(first + MOST_SAMPLES, stop);
        for (; first < last && *sample(device, first) != LOST; first++) end = put(end, (uint16_t)*sample(device, first), 2);
        seal_and_send(device, datagram, end);
    }
}

static void send_report(const Device *device) {
    uint8_t datagram[MOST_BYTES], *end = put(begin_message(device, datagram, 'R'), device->rate_hz, 8);
    seal_and_send(device, datagram, put(put(end, device->position, 8), device->challenge, 8));
}

/* The count skips the samples that a stall has `lost`, so that all the others keep their dates. Of those `counted`
 * since the stall, only the last `fresh` ones are surely from after it. They move up in the ring. */
static void skip(Device *device, uint64_t lost, uint64_t counted, uint64_t fresh) {
    fresh = least(fresh, device->ring_samples);
    const uint64_t moved = least(lost, device->ring_samples - fresh); /* no further, or they would land on each other */
    for (uint64_t back = 1; back <= fresh; back++)
        *sample(device, device->position + moved - back) = *sample(device, device->position - back);
    device->position += lost;
    device->turn += lost - moved;
    const uint64_t unknown = least(lost + counted, device->ring_samples);
    for (uint64_t back = fresh + 1; back <= unknown; back++) *sample(device, device->position - back) = LOST;
}

/* Begins a run. Call it again if the microphone has lost an unknown number of samples. */
bool device_begin(Device *device) {
    if (sodium_init() < 0) return false;
    randombytes_buf(&device->run, sizeof device->run);
    device->is_open = false; /* nothing that it has captured so far will ever be sent */
    device->floor = device->position;
    device->is_adrift = true;
    device->stop = device->reported = device->busy_until = 0;
    device->state = STARTING;
    return true;
}

/* Give it every sample, also while the room is not listening, some 10 ms at a time. */
void device_capture(Device *device, const int16_t *samples, size_t count, uint64_t now_ms) {
    if (now_ms > device->captured_at_ms + STALL_MS) { /* the count is behind the present, until the backlog has passed */
        if (!device->has_stalled) device->stalled_at = device->position, device->stalled_at_ms = device->captured_at_ms;
        device->has_stalled = true;
        device->resumed_at_ms = now_ms;
        device->resumed_with = count;
        device->report_at_ms = now_ms + STALL_MS;
    }
    device->captured_at_ms = now_ms;
    for (size_t i = 0; i < count; i++) *sample(device, device->position++) = samples[i] == LOST ? LOST + 1 : samples[i];
    const uint64_t rate_hz = device->rate_hz, earned = count * least(SPEED * rate_hz, MOST_SAMPLES_A_SECOND) / rate_hz;
    device->allowance = least(device->allowance + earned, BURST_S * rate_hz);
    if (device->has_stalled) {
        if (now_ms < device->report_at_ms) return;
        const uint64_t counted = device->position - device->stalled_at;
        const bool is_at_boot = device->stalled_at == 0;
        if (!is_at_boot && now_ms > device->stalled_at_ms + counted * 1000 / rate_hz + CAUGHT_UP_MS) {
            const uint64_t fresh = (now_ms - device->resumed_at_ms) * rate_hz / 1000 + device->resumed_with;
            skip(device, (now_ms - device->stalled_at_ms) * rate_hz / 1000 - counted, counted, least(fresh, counted));
        }
        device->has_stalled = false;
    }
    const bool is_answered = device->position < device->busy_until;
    const bool is_due = is_answered && device->position >= device->reported + rate_hz * PROMPTLY_EVERY_MS / 1000;
    if (is_due || now_ms >= device->report_at_ms) {
        device->reported = device->position;
        device->report_at_ms = now_ms + REPORT_EVERY_MS;
        send_report(device);
    }
}

static void send_next_sound(Device *device) {
    const uint64_t first = first_captured(device, most(most(device->sent, device->start), oldest(device)), device->stop);
    const uint64_t allowed = least(device->allowance, (uint64_t)device->rate_hz * AN_ORDER_MS / 1000);
    const uint64_t count = least(most(device->stop, first) - first, allowed);
    device->sent = first + count;
    device->allowance -= count;
    if (count || device->is_open) device->busy_until = device->position + device->rate_hz;
    send_sound(device, first, device->sent);
}

static void obey(Device *device, const uint8_t *order, size_t text_bytes) {
    const uint64_t start = field(order, 2), answers = field(order, 3);
    device->state = (unsigned)least(field(order, 1), DISMISSED);
    device->challenge = field(order, 4);
    text_bytes = (size_t)least(text_bytes, sizeof device->text - 1);
    memcpy(device->text, order + 1 + 5 * 8, text_bytes);
    device->text[text_bytes] = '\0';
    if (!device->is_open && device->state == LISTENING && answers > device->floor) { /* or it is older than a stop */
        device->start = most(device->start, device->floor);
        device->is_open = true;
    }
    if (device->is_open) {
        device->start = most(device->start, start);
        device->stop = most(device->stop, least(answers, device->position));
    }
    if (device->state != LISTENING && (device->state != STARTING || device->is_adrift)) {
        device->is_open = false;
        device->floor = device->position;
    }
    if (device->reported) device->is_adrift = false;
    if (answers)
        send_next_sound(device);
    else /* the bridge is new, and the last one had not released what is in the window */
        device->sent = 0;
}

/* Give it every datagram that comes. It ignores any that the bridge has not sealed for this run. */
void device_receive(Device *device, const uint8_t *datagram, size_t size) {
    uint8_t message[MOST_BYTES];
    unsigned long long bytes;
    if (size < HEAD_BYTES || size > MOST_BYTES ||
        crypto_aead_chacha20poly1305_ietf_decrypt(message, &bytes, NULL, datagram + HEAD_BYTES, size - HEAD_BYTES, NULL,
                                                  0, datagram + ID_BYTES, device->token + ID_BYTES) != 0 ||
        bytes < 1 + 3 * 8 || field(message, 0) != device->run)
        return;
    if (message[0] == 'A') send_sound(device, field(message, 1), least(field(message, 2), device->sent));
    if (message[0] == 'O' && bytes >= 1 + 5 * 8) obey(device, message, (size_t)bytes - (1 + 5 * 8));
}

#ifndef MICMESH_NO_MAIN
#include <fcntl.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { LEAST_RATE_HZ = 8000, MOST_RATE_HZ = 96000, KEPT_S = 120 };

static int own_socket;
static struct addrinfo *bridge;

static void send_datagram(const uint8_t *datagram, size_t size) {
    (void)sendto(own_socket, datagram, size, 0, bridge->ai_addr, bridge->ai_addrlen);
}

static bool open_socket(const char *host, const char *port) {
    const struct addrinfo wanted = {.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
    return getaddrinfo(host, port, &wanted, &bridge) == 0 && (own_socket = socket(AF_INET, SOCK_DGRAM, 0)) >= 0 &&
           fcntl(own_socket, F_SETFL, O_NONBLOCK) == 0;
}

static bool read_token(Device *device, const char *hex) {
    size_t size;
    return hex && sodium_hex2bin(device->token, sizeof device->token, hex, strlen(hex), " \r\n", &size, NULL) == 0 &&
           size == sizeof device->token;
}

static uint64_t clock_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return 1000 * (uint64_t)now.tv_sec + (uint64_t)now.tv_nsec / 1000000;
}

static int fail(const char *problem) {
    fprintf(stderr, "device: %s\n", problem);
    return 2;
}

int main(int count, char **words) {
    static const char *const states[] = {"listening", "stopped", "starting", "refused", "dismissed"};
    static int16_t ring[KEPT_S * MOST_RATE_HZ], block[MOST_RATE_HZ / 100];
    const long rate_hz = count == 4 ? strtol(words[3], NULL, 10) : 0;
    if (rate_hz < LEAST_RATE_HZ || rate_hz > MOST_RATE_HZ)
        return fail("give HOST PORT RATE, and pipe in live 16-bit mono PCM of 8000 to 96000 Hz");
    const size_t kept = KEPT_S * (size_t)rate_hz;
    Device device = {.rate_hz = (uint32_t)rate_hz, .ring = ring, .ring_samples = kept, .send = send_datagram};
    if (!read_token(&device, getenv("MICMESH_DEVICE_TOKEN")))
        return fail("set MICMESH_DEVICE_TOKEN to what `micmesh devices add` printed");
    if (!open_socket(words[1], words[2])) return fail("there is no such host or port");
    if (!device_begin(&device)) return fail("libsodium cannot start");

    Device shown = device;
    const size_t block_samples = device.rate_hz / 100;
    while (device.state != DISMISSED && fread(block, sizeof *block, block_samples, stdin) == block_samples) {
        uint8_t datagram[MOST_BYTES];
        device_capture(&device, block, block_samples, clock_ms());
        for (ssize_t size; (size = recv(own_socket, datagram, sizeof datagram, 0)) >= 0;)
            device_receive(&device, datagram, (size_t)size);
        if (device.state != shown.state || strcmp(device.text, shown.text) != 0)
            fprintf(stderr, "%s %s\n", states[device.state], device.text);
        shown = device;
    }
    return device.state == DISMISSED;
}
#endif
