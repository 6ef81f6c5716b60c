/* The clocks and the sound card of a station in a real run. A node reads them at every wake, with cold caches. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdbool.h>

enum { RATE_HZ = 16000 };

static double ask(PyObject *function, double argument) {
    PyObject *answer = PyErr_Occurred() ? NULL : PyObject_CallFunction(function, "d", argument);
    const double value = answer ? PyFloat_AsDouble(answer) : NAN;
    Py_XDECREF(answer);
    return value;
}

static PyObject *answer(double value) { return PyErr_Occurred() ? NULL : PyFloat_FromDouble(value); }

/* Each type here begins with the two objects that it holds, of which the second may be NULL. */
typedef struct { PyObject_HEAD PyObject *first, *second; } Holder;

static void holder_free(Holder *it) {
    Py_XDECREF(it->first), Py_XDECREF(it->second);
    Py_TYPE(it)->tp_free(it);
}

static void *holder_new(PyTypeObject *type, PyObject *first, PyObject *second) {
    Holder *it = (Holder *)type->tp_alloc(type, 0);
    if (it) it->first = Py_NewRef(first), it->second = Py_XNewRef(second);
    return it;
}

typedef struct { PyObject_HEAD PyObject *monotonic, *shared; double started_at, latest_s; } TrueClock;

static PyObject *TrueClock_new(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    PyObject *monotonic, *offset;
    double started_at;
    PyObject *shared = PyArg_ParseTuple(arguments, "OOd", &monotonic, &offset, &started_at) ? PyMemoryView_FromObject(offset) : NULL;
    if (shared && PyMemoryView_GET_BUFFER(shared)->len != sizeof(double)) PyErr_SetString(PyExc_ValueError, "an offset is one double");
    TrueClock *it = PyErr_Occurred() ? NULL : holder_new(type, monotonic, shared);
    if (it) it->started_at = started_at, it->latest_s = -INFINITY;
    Py_XDECREF(shared);
    return (PyObject *)it;
}

static PyObject *TrueClock_now_s(TrueClock *it, PyObject *Py_UNUSED(nothing)) {
    PyObject *host_s = PyObject_CallNoArgs(it->monotonic);
    if (!host_s) return NULL;
    const double offset_s = *(volatile double *)PyMemoryView_GET_BUFFER(it->shared)->buf;
    it->latest_s = fmax(it->latest_s, PyFloat_AsDouble(host_s) + offset_s - it->started_at);
    Py_DECREF(host_s);
    return answer(it->latest_s);
}

typedef struct { PyObject_HEAD PyObject *exact, *unused; double true_s, local_s, rate; } Tangent;

static void touch(Tangent *it, double true_s) {
    it->true_s = true_s, it->local_s = ask(it->exact, true_s);
    it->rate = ask(it->exact, true_s + 1) - it->local_s;
}

static PyObject *Tangent_new(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    PyObject *exact;
    Tangent *it = PyArg_ParseTuple(arguments, "O", &exact) ? holder_new(type, exact, NULL) : NULL;
    if (it) touch(it, 0);
    if (PyErr_Occurred()) Py_CLEAR(it);
    return (PyObject *)it;
}

static PyObject *Tangent_local_s(Tangent *it, PyObject *given) {
    const double true_s = PyFloat_AsDouble(given);
    if (!(fabs(true_s - it->true_s) < 1)) touch(it, true_s);
    return answer(it->local_s + it->rate * (true_s - it->true_s));
}

static PyObject *Tangent_true_s(Tangent *it, PyObject *given) { return answer(it->true_s + (PyFloat_AsDouble(given) - it->local_s) / it->rate); }

typedef struct { PyObject_HEAD PyObject *true_s, *local_s; } StationClock;

static PyObject *StationClock_new(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    PyObject *true_s, *local_s;
    return PyArg_ParseTuple(arguments, "OO", &true_s, &local_s) ? holder_new(type, true_s, local_s) : NULL;
}

static PyObject *StationClock_now_s(StationClock *it, PyObject *Py_UNUSED(nothing)) {
    PyObject *true_s = PyObject_CallNoArgs(it->true_s), *local_s = true_s ? PyObject_CallOneArg(it->local_s, true_s) : NULL;
    Py_XDECREF(true_s);
    return local_s;
}

typedef struct {
    PyObject_HEAD
    PyObject *source, *Capture, *page;
    long long first_sample, end_sample, ring, ahead, next, page_from, page_to;
    bool has_begun;
} PagedCard;

static PyObject *PagedCard_new(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    PyObject *source, *Capture;
    long long first, end, ring, ahead;
    if (!PyArg_ParseTuple(arguments, "OLLLLO", &source, &first, &end, &ring, &ahead, &Capture)) return NULL;
    PagedCard *it = holder_new(type, source, Capture);
    if (it) it->first_sample = first, it->end_sample = end, it->ring = ring, it->ahead = ahead;
    return (PyObject *)it;
}

static void PagedCard_free(PagedCard *it) {
    Py_XDECREF(it->page);
    holder_free((Holder *)it);
}

static PyObject *PagedCard_read(PagedCard *it, PyObject *given) {
    const double now_s = PyFloat_AsDouble(given);
    if (PyErr_Occurred() || !(fabs(now_s) < 1e12)) return PyErr_Format(PyExc_ValueError, "that is no time");
    const long long taken = (long long)floor(now_s * RATE_HZ) + 1, stop = Py_MIN(taken, it->end_sample);
    long long first = it->has_begun ? Py_MAX(it->next, taken - it->ring) : taken;
    it->next = Py_MAX(first, taken), it->has_begun = true, first = Py_MAX(first, it->first_sample);
    if (first >= stop) Py_RETURN_NONE;
    if (!it->page || stop > it->page_to) {
        it->page_from = first, it->page_to = Py_MIN(stop + it->ahead, it->end_sample);
        Py_XSETREF(it->page, PyObject_CallFunction(it->source, "LL", it->page_from, it->page_to));
        if (!it->page) return NULL;
    }
    PyObject *from = PyLong_FromLongLong(first - it->page_from), *to = PyLong_FromLongLong(stop - it->page_from);
    PyObject *span = from && to ? PySlice_New(from, to, NULL) : NULL, *index = span ? PyTuple_Pack(2, Py_Ellipsis, span) : NULL;
    PyObject *fields[] = {PyLong_FromLongLong(first), index ? PyObject_GetItem(it->page, index) : NULL};
    PyObject *capture = fields[0] && fields[1] ? PyObject_Vectorcall(it->Capture, fields, 2, NULL) : NULL;
    Py_XDECREF(from), Py_XDECREF(to), Py_XDECREF(span), Py_XDECREF(index), Py_XDECREF(fields[0]), Py_XDECREF(fields[1]);
    return capture;
}

#define METHOD(Type, name, flags) {#name, (PyCFunction)Type##_##name, flags, NULL}
#define TYPE(Type, free, ...) { \
    PyVarObject_HEAD_INIT(NULL, 0) .tp_name = "micmesh.lab.realtime._devices." #Type, .tp_basicsize = sizeof(Type), \
    .tp_flags = Py_TPFLAGS_DEFAULT, .tp_new = Type##_new, .tp_dealloc = (destructor)free, .tp_methods = (PyMethodDef[]){__VA_ARGS__, {0}}}
static PyTypeObject types[] = {
    TYPE(TrueClock, holder_free, METHOD(TrueClock, now_s, METH_NOARGS)),
    TYPE(Tangent, holder_free, METHOD(Tangent, local_s, METH_O), METHOD(Tangent, true_s, METH_O)),
    TYPE(StationClock, holder_free, METHOD(StationClock, now_s, METH_NOARGS)),
    TYPE(PagedCard, PagedCard_free, METHOD(PagedCard, read, METH_O)),
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_devices", .m_size = -1};

PyMODINIT_FUNC PyInit__devices(void) {
    PyObject *made = PyModule_Create(&definition);
    for (size_t i = 0; made && i < Py_ARRAY_LENGTH(types); i++) if (PyModule_AddType(made, types + i)) Py_CLEAR(made);
    return made;
}
