/* Sound cards beneath the real alsa-lib and the real PortAudio. tests/field/cards.py builds it, and plugs them in.
 *
 * Card N is the file $CARDS/N: a `Header`, and then interleaved samples, which loop by the card's clock. Like
 * hardware, a card has one format and few rates, lets in one process, is slow to open, hands over whole periods,
 * overruns when its buffer is full, and fails once it has been unplugged. */
#include <alsa/asoundlib.h>
#include <alsa/control_external.h>
#include <alsa/pcm_external.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/timerfd.h>

enum { MOST_CARDS = 32, OPENING_US = 5000 };

typedef struct {
    unsigned rate_hz, other_rate_hz; /* the samples are at the first */
    unsigned channels, format, least_period_bytes, most_periods, most_buffer_bytes;
    int drift_ppm;
} Header;

typedef struct {
    snd_pcm_ioplug_t io;
    int file;
    const Header *header;
    size_t file_bytes, frame_bytes;
    long first, copied; /* the first frame since the start, by the card's clock, and how many have followed */
} Card;

static int open_card(long number) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%ld", getenv("CARDS"), number);
    return open(path, O_RDONLY | O_CLOEXEC);
}

static double true_rate_hz(const Card *card) { return card->io.rate * (1 + 1e-6 * card->header->drift_ppm); }

static long frame_now(const Card *card) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (now.tv_sec + now.tv_nsec / 1e9) * true_rate_hz(card);
}

static int start(snd_pcm_ioplug_t *io) {
    Card *card = io->private_data;
    const long period_ns = 1e9 * io->period_size / true_rate_hz(card) + 1;
    const struct timespec period = {period_ns / 1000000000, period_ns % 1000000000};
    card->first = frame_now(card);
    card->copied = 0;
    return timerfd_settime(io->poll_fd, 0, &(struct itimerspec){period, period}, NULL);
}

static snd_pcm_sframes_t pointer(snd_pcm_ioplug_t *io) {
    Card *card = io->private_data;
    struct stat status;
    if (fstat(card->file, &status) || !status.st_nlink) return -ENODEV;
    if (io->state != SND_PCM_STATE_RUNNING) return 0;
    const long due = (frame_now(card) - card->first) / io->period_size * io->period_size;
    if (due - (long)io->appl_ptr >= (long)io->buffer_size) return -EPIPE;
    const size_t size = card->frame_bytes, frames = (card->file_bytes - sizeof(Header)) / size;
    char *ring = snd_pcm_ioplug_mmap_areas(io)->addr;
    for (; card->copied < due; card->copied++) {
        const char *frame = (const char *)(card->header + 1) + (card->first + card->copied) % frames * size;
        memcpy(ring + card->copied % io->buffer_size * size, frame, size);
    }
    return due % io->buffer_size;
}

static int prepare(snd_pcm_ioplug_t *io) {
    struct stat status;
    return fstat(((Card *)io->private_data)->file, &status) || !status.st_nlink ? -ENODEV : 0;
}

static int poll_revents(snd_pcm_ioplug_t *io, struct pollfd *files, unsigned count, unsigned short *events) {
    uint64_t periods;
    *events = read(io->poll_fd, &periods, sizeof periods) > 0 ? POLLIN : 0;
    if (io->state == SND_PCM_STATE_XRUN) *events |= POLLERR; /* as Linux does. Under `plug`, nothing else tells of it */
    return 0;
}

static int stop(snd_pcm_ioplug_t *io) { return 0; }

static int release(snd_pcm_ioplug_t *io) {
    Card *card = io->private_data;
    munmap((void *)card->header, card->file_bytes);
    close(io->poll_fd);
    return close(card->file);
}

static const snd_pcm_ioplug_callback_t CALLBACKS = {
    .start = start, .stop = stop, .pointer = pointer, .prepare = prepare, .close = release, .poll_revents = poll_revents};

static long number_in(snd_config_t *settings) {
    snd_config_t *setting;
    char *text;
    return snd_config_search(settings, "card", &setting) || snd_config_get_ascii(setting, &text) ? -1 : atol(text);
}

SND_PCM_PLUGIN_DEFINE_FUNC(simulated) {
    const int file = stream == SND_PCM_STREAM_CAPTURE ? open_card(number_in(conf)) : -1;
    if (file < 0) return -ENOENT;
    if (flock(file, LOCK_EX | LOCK_NB)) {
        close(file);
        return -EBUSY;
    }
    usleep(OPENING_US);
    Card *card = calloc(1, sizeof *card);
    card->file = file;
    card->file_bytes = lseek(file, 0, SEEK_END);
    const Header *header = card->header = mmap(NULL, card->file_bytes, PROT_READ, MAP_SHARED, file, 0);
    if (!header->channels) _exit(1); /* a driver that takes its caller down */
    card->frame_bytes = header->channels * snd_pcm_format_physical_width(header->format) / 8;
    snd_pcm_ioplug_t *io = &card->io;
    *io = (snd_pcm_ioplug_t){
        .version = SND_PCM_IOPLUG_VERSION, .name = "simulated", .mmap_rw = 1, .callback = &CALLBACKS,
        .private_data = card, .poll_events = POLLIN, .poll_fd = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK)};
    const int error = snd_pcm_ioplug_create(io, name, stream, mode);
    snd_pcm_ioplug_set_param_list(io, SND_PCM_IOPLUG_HW_ACCESS, 1, &(unsigned){SND_PCM_ACCESS_MMAP_INTERLEAVED});
    snd_pcm_ioplug_set_param_list(io, SND_PCM_IOPLUG_HW_FORMAT, 1, &header->format);
    snd_pcm_ioplug_set_param_list(io, SND_PCM_IOPLUG_HW_CHANNELS, 1, &header->channels);
    snd_pcm_ioplug_set_param_list(io, SND_PCM_IOPLUG_HW_RATE, header->other_rate_hz ? 2 : 1, &header->rate_hz);
    snd_pcm_ioplug_set_param_minmax(io, SND_PCM_IOPLUG_HW_PERIOD_BYTES, header->least_period_bytes, 1 << 19);
    snd_pcm_ioplug_set_param_minmax(io, SND_PCM_IOPLUG_HW_BUFFER_BYTES, 128, header->most_buffer_bytes);
    snd_pcm_ioplug_set_param_minmax(io, SND_PCM_IOPLUG_HW_PERIODS, 2, header->most_periods);
    *pcmp = io->pcm;
    return error;
}
SND_PCM_PLUGIN_SYMBOL(simulated);

SND_CTL_PLUGIN_DEFINE_FUNC(simulated) {
    static const snd_ctl_ext_callback_t none;
    snd_ctl_ext_t *control = malloc(sizeof *control);
    *control = (snd_ctl_ext_t){.version = SND_CTL_EXT_VERSION, .name = "USB Microphone", .poll_fd = -1, .callback = &none};
    const int error = snd_ctl_ext_create(control, name, mode);
    *handlep = control->handle;
    return error;
}
SND_CTL_PLUGIN_SYMBOL(simulated);

/* No plugin can list cards or their inputs, so the library is also preloaded, and these replace alsa-lib's. */

int snd_card_next(int *number) {
    while (++*number < MOST_CARDS) {
        const int file = open_card(*number);
        if (file >= 0) return close(file);
    }
    *number = -1;
    return 0;
}

int snd_ctl_pcm_next_device(snd_ctl_t *control, int *input) {
    *input = *input < 0 ? 0 : -1;
    return 0;
}

int snd_ctl_pcm_info(snd_ctl_t *control, snd_pcm_info_t *info) {
    return snd_pcm_info_get_stream(info) == SND_PCM_STREAM_CAPTURE ? 0 : -ENOENT;
}
