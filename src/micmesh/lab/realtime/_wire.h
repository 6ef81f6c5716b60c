/* Reads and writes the few forms of MessagePack that the packets of wire.py have. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <math.h>
#include <netinet/in.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/uio.h>

enum { LOOPBACK_BYTES = 16000, ETHERNET_BYTES = 1472, MOST_MARK_BYTES = 32 };
static const double WAKE_GRID_S = 0.001;

/* Once it has failed it gives zeros, so a caller need only check at the end. */
typedef struct {
    const uint8_t *at, *end;
    bool has_failed;
} Reader;

static inline const uint8_t *read_bytes(Reader *reader, size_t count) {
    if (reader->has_failed || (size_t)(reader->end - reader->at) < count) {
        reader->has_failed = true;
        return NULL;
    }
    return (reader->at += count) - count;
}

static inline uint64_t read_big_endian(Reader *reader, int count) {
    const uint8_t *bytes = read_bytes(reader, count);
    uint64_t value = 0;
    for (int i = 0; bytes && i < count; i++) value = value << 8 | bytes[i];
    return value;
}

static inline uint32_t fail(Reader *reader) {
    reader->has_failed = true;
    return 0;
}

/* Up to 65,535. */
static inline uint32_t read_whole(Reader *reader) {
    uint32_t form = read_big_endian(reader, 1);
    return form < 0x80 ? form : form == 0xcc || form == 0xcd ? read_big_endian(reader, form - 0xcb) : fail(reader);
}

static inline uint32_t read_array_length(Reader *reader) {
    uint32_t form = read_big_endian(reader, 1);
    return form >> 4 == 9 ? form & 15 : form == 0xdc ? read_big_endian(reader, 2) : fail(reader);
}

static inline uint32_t read_binary_length(Reader *reader) {
    uint32_t form = read_big_endian(reader, 1);
    return form == 0xc4 || form == 0xc5 ? read_big_endian(reader, form - 0xc3) : fail(reader);
}

static inline bool read_bool(Reader *reader) {
    uint32_t form = read_big_endian(reader, 1);
    return form == 0xc3 || (form != 0xc2 && fail(reader));
}

static inline double read_time(Reader *reader) {
    if (reader->at == reader->end || *reader->at != 0xcb) return read_whole(reader);
    reader->at++;
    uint64_t bits = read_big_endian(reader, 8);
    double value;
    memcpy(&value, &bits, sizeof value);
    return isnan(value) ? fail(reader) : value;
}

/* The next packet that has the run's mark, past that mark. Returns false if there is none. */
static inline bool next_packet(int socket, PyObject *mark, uint8_t *buffer, Reader *reader, struct sockaddr_in *source) {
    Py_ssize_t marked = PyBytes_GET_SIZE(mark);
    for (;;) {
        socklen_t length = sizeof *source;
        ssize_t size = recvfrom(socket, buffer, LOOPBACK_BYTES, MSG_DONTWAIT, (struct sockaddr *)source, &length);
        if (size < 0) return false;
        if (size >= marked && !memcmp(buffer, PyBytes_AS_STRING(mark), marked)) {
            *reader = (Reader){buffer + marked, buffer + size, false};
            return true;
        }
    }
}

static inline uint8_t *put_time(uint8_t *at, double value) {
    uint64_t bits;
    memcpy(&bits, &value, sizeof bits);
    *at++ = 0xcb;
    for (int shift = 56; shift >= 0; shift -= 8) *at++ = bits >> shift;
    return at;
}

static inline size_t room_in_a_packet(PyObject *mark, const struct sockaddr_in *to) {
    return (ntohl(to->sin_addr.s_addr) >> 24 == 127 ? LOOPBACK_BYTES : ETHERNET_BYTES) - PyBytes_GET_SIZE(mark) - 3;
}

/* Like the air, the socket drops what it cannot carry. */
static inline void send_packet(int socket, PyObject *mark, struct sockaddr_in *to, int count, uint8_t *items, size_t size) {
    uint8_t length[] = {0xdc, count >> 8, count};
    struct iovec parts[] = {{PyBytes_AS_STRING(mark), PyBytes_GET_SIZE(mark)}, {length, 3}, {items, size}};
    struct msghdr packet = {.msg_name = to, .msg_namelen = sizeof *to, .msg_iov = parts, .msg_iovlen = 3};
    sendmsg(socket, &packet, MSG_DONTWAIT);
}

static inline double on_wake_grid(double arrives_s) { return (floor(arrives_s / WAKE_GRID_S) + 1) * WAKE_GRID_S; }

typedef struct {
    uint8_t *data;
    size_t size, capacity;
} Buffer;

#define EACH(Type, it, buffer) \
    for (Type *it = (Type *)(buffer).data; it && it < (Type *)((buffer).data + (buffer).size); it++)

/* Room for so many more bytes, or NULL with an exception set. */
static inline void *extend(Buffer *buffer, size_t count) {
    if (!buffer->data || buffer->size + count > buffer->capacity) {
        size_t capacity = 2 * (buffer->size + count) + 1;
        uint8_t *data = realloc(buffer->data, capacity);
        if (!data) return PyErr_NoMemory();
        buffer->data = data, buffer->capacity = capacity;
    }
    return buffer->data + (buffer->size += count) - count;
}

static inline bool append(Buffer *buffer, const void *bytes, size_t count) {
    void *room = extend(buffer, count);
    return room && memcpy(room, bytes, count);
}
