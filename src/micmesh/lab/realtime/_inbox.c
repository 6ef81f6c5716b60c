/* A station's end of its sockets to the relay. Its inbox is the twin of `Inbox` in emulation/inbox.py. */

#include "_wire.h"

#include <arpa/inet.h>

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

static PyObject *take(Inbox *inbox, double true_s, double local_s, double rate, double patience_s) {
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

static PyObject *inbox_take(Inbox *inbox, PyObject *arguments) {
    double true_s, local_s, rate, patience_s;
    return PyArg_ParseTuple(arguments, "dddd", &true_s, &local_s, &rate, &patience_s) ? take(inbox, true_s, local_s, rate, patience_s) : NULL;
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

/* An inbox that also sends. It writes the packets of wire.py. */
typedef struct {
    Inbox inbox;
    int me, quiet_port;
    struct sockaddr_in relay;
    PyObject *now_s, *local_s, *true_s, *topics;
    double patience_s, told_s, received_at_s, rated_at_s, rate;
    bool has_paused; /* its last step asked for another at once */
    int items;
    Buffer outgoing;
} Radio;

enum { MOST_ITEM_HEAD_BYTES = 20, SENT = 0, RESTING = 1 };

static double ask(PyObject *function, const char *format, double argument) {
    PyObject *answer = PyErr_Occurred() ? NULL : PyObject_CallFunction(function, format, argument);
    const double value = answer ? PyFloat_AsDouble(answer) : NAN;
    Py_XDECREF(answer);
    return value;
}

static void flush(Radio *it) {
    if (it->items) send_packet(it->inbox.bell, it->inbox.mark, &it->relay, it->items, it->outgoing.data, it->outgoing.size);
    it->items = it->outgoing.size = 0;
}

static uint8_t *put_short(uint8_t *at, uint8_t form, int value) { return *at++ = form, *at++ = value >> 8, *at++ = value, at; }

/* `Sent` and `Resting` both begin with the station, a time and a number. */
static bool queue(Radio *it, int tag, double time_s, int number, PyObject *rest) {
    const size_t size = PyBytes_GET_SIZE(rest);
    if (it->outgoing.size + MOST_ITEM_HEAD_BYTES + size > room_in_a_packet(it->inbox.mark, &it->relay)) flush(it);
    uint8_t head[MOST_ITEM_HEAD_BYTES] = {tag == SENT ? 0x95 : 0x96, tag};
    uint8_t *at = put_short(put_time(put_short(head + 2, 0xcd, it->me), time_s), 0xcd, number);
    if (tag == SENT) at = put_short(at, 0xc5, size);
    return !PyErr_Occurred() && append(&it->outgoing, head, at - head) && append(&it->outgoing, PyBytes_AS_STRING(rest), size) && ++it->items;
}

static PyObject *topic_name, *datagram_name;

static PyObject *radio_send(Radio *it, PyObject *send) {
    PyObject *topic = PyObject_GetAttr(send, topic_name), *datagram = topic ? PyObject_GetAttr(send, datagram_name) : NULL;
    const int number = datagram && PyBytes_Size(datagram) >= 0 ? PyLong_AsLong(topic) : 0;
    const bool is_queued = !PyErr_Occurred() && queue(it, SENT, ask(it->now_s, NULL, 0), number, datagram);
    Py_XDECREF(topic), Py_XDECREF(datagram);
    return is_queued ? Py_NewRef(Py_None) : NULL;
}

static PyObject *radio_listen(Radio *it, PyObject *arguments) {
    PyObject *topics;
    if (!PyArg_ParseTuple(arguments, "Sd", &topics, &it->patience_s)) return NULL;
    Py_XSETREF(it->topics, Py_NewRef(topics));
    it->told_s = NAN;
    Py_RETURN_NONE;
}

static PyObject *radio_receive(Radio *it, PyObject *Py_UNUSED(nothing)) {
    const double now_s = ask(it->now_s, NULL, 0), local_s = it->received_at_s = ask(it->local_s, "d", now_s);
    if (now_s > it->rated_at_s + 1) /* over a second or so, a clock is straight to nanoseconds */
        it->rated_at_s = now_s, it->rate = ask(it->local_s, "d", now_s + 1) - local_s;
    return PyErr_Occurred() ? NULL : take(&it->inbox, now_s, local_s, it->rate, it->patience_s);
}

static PyObject *radio_rest(Radio *it, PyObject *given) {
    double until_s = PyFloat_AsDouble(given);
    const bool is_pausing = until_s <= it->received_at_s && !it->has_paused; /* it says more after its next step */
    it->has_paused = until_s <= it->received_at_s;
    if (!is_pausing && it->told_s != until_s && it->topics) {
        double listens_s = ask(it->true_s, "d", it->told_s = until_s);
        if (listens_s < it->inbox.taken_at_s + it->patience_s) listens_s += it->patience_s;
        if (!queue(it, RESTING, listens_s, it->quiet_port, it->topics)) return NULL;
    }
    flush(it);
    const double rings_s = rings_at_s(&it->inbox);
    if (rings_s < INFINITY) until_s = fmin(until_s, ask(it->local_s, "d", rings_s));
    return PyErr_Occurred() ? NULL : PyFloat_FromDouble(until_s);
}

static PyObject *radio_new(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    PyObject *inbox, *now_s, *local_s, *true_s;
    const char *host;
    int me, quiet_port, port;
    if (!PyArg_ParseTuple(arguments, "O!ii(si)OOO", &PyTuple_Type, &inbox, &me, &quiet_port, &host, &port, &now_s, &local_s, &true_s))
        return NULL;
    struct sockaddr_in relay = {.sin_family = AF_INET, .sin_port = htons(port)};
    if (inet_pton(AF_INET, host, &relay.sin_addr) != 1) return PyErr_Format(PyExc_ValueError, "%s is no IPv4 address", host);
    Radio *it = (Radio *)inbox_new(type, inbox, NULL);
    if (it) {
        it->me = me, it->quiet_port = quiet_port, it->relay = relay, it->received_at_s = it->rated_at_s = -INFINITY;
        it->now_s = Py_NewRef(now_s), it->local_s = Py_NewRef(local_s), it->true_s = Py_NewRef(true_s);
    }
    return (PyObject *)it;
}

static void radio_free(Radio *it) {
    Py_DECREF(it->now_s), Py_DECREF(it->local_s), Py_DECREF(it->true_s), Py_XDECREF(it->topics);
    free(it->outgoing.data);
    inbox_free(&it->inbox);
}

static PyMethodDef radio_methods[] = {
    {"send", (PyCFunction)radio_send, METH_O, NULL},
    {"listen", (PyCFunction)radio_listen, METH_VARARGS, NULL},
    {"receive", (PyCFunction)radio_receive, METH_NOARGS, NULL},
    {"rest", (PyCFunction)radio_rest, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};

static PyTypeObject radio_type = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "micmesh.lab.realtime._inbox.SocketRadio",
    .tp_basicsize = sizeof(Radio),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = radio_new,
    .tp_dealloc = (destructor)radio_free,
    .tp_methods = radio_methods,
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_inbox", .m_size = -1};

PyMODINIT_FUNC PyInit__inbox(void) {
    topic_name = PyUnicode_InternFromString("topic"), datagram_name = PyUnicode_InternFromString("datagram");
    PyObject *made = topic_name && datagram_name ? PyModule_Create(&module) : NULL;
    if (made && (PyModule_AddType(made, &inbox_type) || PyModule_AddType(made, &radio_type))) Py_CLEAR(made);
    return made;
}
