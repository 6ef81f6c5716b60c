/* Writes to the wire's socket: words at once, and beats at their times, from a thread that never needs the interpreter.
 *
 * A Python thread waits for the interpreter's lock whenever the gateway's loop is busy or waits for a processor, which
 * the twin would take for silence. This one waits for the loop only while that is in the middle of a write.
 * It only moves bytes that Python has sealed. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <math.h>
#include <pthread.h>
#include <signal.h>
#include <sys/socket.h>
#include <time.h>

typedef struct {
    char *bytes;
    size_t size;
} Buffer;

typedef struct {
    PyObject_HEAD
    pthread_t thread;
    pthread_cond_t changed;
    pthread_mutex_t lock; /* over all that follows */
    int socket, is_open;
    Buffer unsent, beats;
    size_t beat_size, next_beat;
    double first_beat_s, every_s; /* on the monotonic clock */
} Sender;

static int append(Buffer *buffer, const char *bytes, size_t size) {
    char *grown = realloc(buffer->bytes, buffer->size + size + 1);
    if (!grown) return 0;
    memcpy(grown + buffer->size, bytes, size);
    *buffer = (Buffer){grown, buffer->size + size};
    return 1;
}

/* Whoever reads the socket finds a broken connection. */
static void flush(Sender *self) {
    Buffer *unsent = &self->unsent;
    const ssize_t sent = unsent->size ? send(self->socket, unsent->bytes, unsent->size, MSG_DONTWAIT | MSG_NOSIGNAL) : 0;
    if (sent <= 0) return;
    unsent->size -= sent;
    memmove(unsent->bytes, unsent->bytes + sent, unsent->size);
}

static double monotonic_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

/* Of the beats that are due, it sends only the last. One that is overdue by a whole turn would show nothing. */
static void *keep_beating(void *sender) {
    Sender *self = sender;
    pthread_mutex_lock(&self->lock);
    while (self->is_open) {
        const size_t count = self->beats.size / self->beat_size;
        const double due = floor((monotonic_s() - self->first_beat_s) / self->every_s);
        if (self->next_beat >= count || due >= count) {
            pthread_cond_wait(&self->changed, &self->lock);
        } else if (due >= self->next_beat) {
            append(&self->unsent, self->beats.bytes + (size_t)due * self->beat_size, self->beat_size);
            flush(self);
            self->next_beat = (size_t)due + 1;
        } else {
            const double next_s = self->first_beat_s + self->next_beat * self->every_s;
            const struct timespec until = {(time_t)next_s, (long)(fmod(next_s, 1) * 1e9)};
            pthread_cond_timedwait(&self->changed, &self->lock, &until);
        }
    }
    pthread_mutex_unlock(&self->lock);
    return NULL;
}

static PyObject *sender_new(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    int socket;
    Py_ssize_t beat_size;
    double every_s;
    if (!PyArg_ParseTuple(arguments, "ind", &socket, &beat_size, &every_s)) return NULL;
    if (beat_size <= 0 || !(every_s > 0)) return PyErr_Format(PyExc_ValueError, "a beat needs a size and an interval");
    Sender *self = (Sender *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    self->socket = socket;
    self->beat_size = beat_size;
    self->every_s = every_s;
    self->is_open = 1;

    pthread_condattr_t on_the_monotonic_clock;
    pthread_condattr_init(&on_the_monotonic_clock);
    pthread_condattr_setclock(&on_the_monotonic_clock, CLOCK_MONOTONIC);
    pthread_cond_init(&self->changed, &on_the_monotonic_clock);
    pthread_mutex_init(&self->lock, NULL);

    sigset_t all, before; /* signals are for the interpreter's threads */
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    const int error = pthread_create(&self->thread, NULL, keep_beating, self);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    if (!error) return (PyObject *)self;
    self->is_open = 0;
    Py_DECREF(self);
    errno = error;
    return PyErr_SetFromErrno(PyExc_OSError);
}

static PyObject *sender_send(Sender *self, PyObject *arguments) {
    const char *bytes;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(arguments, "y#", &bytes, &size)) return NULL;
    pthread_mutex_lock(&self->lock);
    const int is_taken = append(&self->unsent, bytes, size);
    if (self->is_open) flush(self);
    const size_t unsent = self->unsent.size;
    pthread_mutex_unlock(&self->lock);
    return is_taken ? PyLong_FromSize_t(unsent) : PyErr_NoMemory();
}

static PyObject *sender_schedule(Sender *self, PyObject *arguments) {
    const char *bytes;
    Py_ssize_t size;
    double first_beat_s;
    if (!PyArg_ParseTuple(arguments, "y#d", &bytes, &size, &first_beat_s)) return NULL;
    pthread_mutex_lock(&self->lock);
    self->beats.size = self->next_beat = 0;
    self->first_beat_s = first_beat_s;
    const int is_taken = append(&self->beats, bytes, size);
    pthread_mutex_unlock(&self->lock);
    pthread_cond_signal(&self->changed);
    return is_taken ? Py_NewRef(Py_None) : PyErr_NoMemory();
}

static void stop(Sender *self) {
    if (!self->is_open) return;
    pthread_mutex_lock(&self->lock);
    self->is_open = 0;
    pthread_mutex_unlock(&self->lock);
    pthread_cond_signal(&self->changed);
    pthread_join(self->thread, NULL);
}

static PyObject *sender_close(Sender *self, PyObject *unused) {
    stop(self);
    Py_RETURN_NONE;
}

static void sender_dealloc(Sender *self) {
    stop(self);
    pthread_cond_destroy(&self->changed);
    pthread_mutex_destroy(&self->lock);
    free(self->unsent.bytes);
    free(self->beats.bytes);
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef methods[] = {
    {"send", (PyCFunction)sender_send, METH_VARARGS, NULL},
    {"schedule", (PyCFunction)sender_schedule, METH_VARARGS, NULL},
    {"close", (PyCFunction)sender_close, METH_NOARGS, NULL},
    {0},
};
static PyTypeObject SenderType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "micmesh.gateway.twin._sender.Sender",
    .tp_basicsize = sizeof(Sender),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = sender_new,
    .tp_dealloc = (destructor)sender_dealloc,
    .tp_methods = methods,
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_sender", NULL, -1, NULL};

PyMODINIT_FUNC PyInit__sender(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &SenderType) < 0) Py_CLEAR(module);
    return module;
}
