/* The datagrams on their way to one station, read from its sockets: the twin of `Inbox` in emulation/inbox.py. */

#include "_wire.h"

typedef struct {
    double arrives_s, stamp_s;
    bool is_urgent;
    PyObject *datagram;
} Delivery;

typedef struct {
    PyObject_HEAD
    int bell, quiet;
    PyObject *mark, *make_arrival;
    double taken_at_s;
    Buffer deliveries; /* in the order of their arrival */
} Inbox;

static size_t count_of(const Inbox *inbox) { return inbox->deliveries.size / sizeof(Delivery); }

static bool drain(Inbox *inbox, int socket) {
    uint8_t packet[LOOPBACK_BYTES];
    struct sockaddr_in source;
    for (Reader reader; next_packet(socket, inbox->mark, packet, &reader, &source);) {
        for (uint32_t left = read_array_length(&reader); left && read_array_length(&reader) == 4; left--) {
            Delivery new;
            new.arrives_s = read_time(&reader);
            new.stamp_s = read_time(&reader);
            new.is_urgent = read_bool(&reader);
            uint32_t size = read_binary_length(&reader);
            const uint8_t *bytes = read_bytes(&reader, size);
            if (!bytes) break;
            new.datagram = PyBytes_FromStringAndSize((const char *)bytes, size);
            Delivery *place = new.datagram ? extend(&inbox->deliveries, sizeof new) : NULL;
            if (!place) {
                Py_XDECREF(new.datagram);
                return false;
            }
            for (; place > (Delivery *)inbox->deliveries.data && place[-1].arrives_s > new.arrives_s; place--)
                *place = place[-1];
            *place = new;
        }
    }
    return true;
}

static double rings_at_s(const Inbox *inbox) {
    EACH(Delivery, it, inbox->deliveries) if (it->is_urgent) return on_wake_grid(it->arrives_s);
    return INFINITY;
}

static PyObject *inbox_rings_at_s(Inbox *inbox, PyObject *Py_UNUSED(nothing)) {
    return PyFloat_FromDouble(rings_at_s(inbox));
}

static PyObject *inbox_take(Inbox *inbox, PyObject *arguments) {
    double true_s, local_s, rate, patience_s;
    if (!PyArg_ParseTuple(arguments, "dddd", &true_s, &local_s, &rate, &patience_s)) return NULL;
    if (!drain(inbox, inbox->bell)) return NULL;
    if (true_s < inbox->taken_at_s + patience_s && true_s < rings_at_s(inbox)) return PyList_New(0);
    if (!drain(inbox, inbox->quiet)) return NULL;
    inbox->taken_at_s = true_s;
    Delivery *all = (Delivery *)inbox->deliveries.data;
    size_t count = 0;
    while (count < count_of(inbox) && all[count].arrives_s <= true_s) count++;
    PyObject *arrivals = PyList_New(count);
    for (size_t i = 0; i < count; i++) {
        PyObject *at_s = arrivals ? PyFloat_FromDouble(local_s + rate * (all[i].stamp_s - true_s)) : NULL;
        PyObject *fields[] = {all[i].datagram, at_s};
        PyObject *arrival = at_s ? PyObject_Vectorcall(inbox->make_arrival, fields, 2, NULL) : NULL;
        if (arrival) PyList_SET_ITEM(arrivals, i, arrival);
        else Py_CLEAR(arrivals);
        Py_XDECREF(at_s);
        Py_DECREF(all[i].datagram);
    }
    if (count) memmove(all, all + count, inbox->deliveries.size -= count * sizeof(Delivery));
    return arrivals;
}

static PyObject *inbox_taken_at_s(Inbox *inbox, void *Py_UNUSED(nothing)) {
    return PyFloat_FromDouble(inbox->taken_at_s);
}

static PyObject *inbox_new(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    int bell, quiet;
    PyObject *mark, *make_arrival;
    if (!PyArg_ParseTuple(arguments, "iiSO!", &bell, &quiet, &mark, &PyType_Type, &make_arrival)) return NULL;
    Inbox *inbox = (Inbox *)type->tp_alloc(type, 0);
    if (inbox) {
        inbox->bell = bell, inbox->quiet = quiet, inbox->taken_at_s = -INFINITY;
        inbox->mark = Py_NewRef(mark), inbox->make_arrival = Py_NewRef(make_arrival);
    }
    return (PyObject *)inbox;
}

static void inbox_free(Inbox *inbox) {
    EACH(Delivery, it, inbox->deliveries) Py_DECREF(it->datagram);
    free(inbox->deliveries.data);
    Py_DECREF(inbox->mark);
    Py_DECREF(inbox->make_arrival);
    Py_TYPE(inbox)->tp_free(inbox);
}

static PyMethodDef inbox_methods[] = {
    {"take", (PyCFunction)inbox_take, METH_VARARGS, NULL},
    {"rings_at_s", (PyCFunction)inbox_rings_at_s, METH_NOARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyGetSetDef inbox_fields[] = {{"taken_at_s", (getter)inbox_taken_at_s}, {NULL}};

static PyTypeObject inbox_type = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "micmesh.lab.realtime._inbox.SocketInbox",
    .tp_basicsize = sizeof(Inbox),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = inbox_new,
    .tp_dealloc = (destructor)inbox_free,
    .tp_methods = inbox_methods,
    .tp_getset = inbox_fields,
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_inbox", .m_size = -1};

PyMODINIT_FUNC PyInit__inbox(void) {
    PyObject *made = PyModule_Create(&module);
    if (made && PyModule_AddType(made, &inbox_type)) Py_CLEAR(made);
    return made;
}
