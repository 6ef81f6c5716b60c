/* A short cut through `Link.open`, for the datagrams that tell a link nothing new about their sender.
 *
 * It refuses nothing, and has no state. It reads the link's own tables, and has the libraries decrypt and decode. For
 * any datagram that it does not accept it changes nothing, and `Link.open_in_full` decides. That is its reference. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>

enum { HEADER = 14, BOOT = 7, WHO = 2 + BOOT, DATE = 16, MAX_DATAGRAM = 1400, GATEWAY = 1023, SENDERS = 1024 };
enum { UNDATED_DIGIT = 255, FRESH_TICKS = 16, MAC_BYTES = 4, MOST_MACS = 20, SIGNED = 63, REPLAY_BLOCK = 2048 };
enum { MAY_BE_UNDATED = 1, IS_ANONYMOUS = 2, IS_GATEWAYS = 4 }; /* in a link's `_routine` */

#define NAMES(X) X(datagram) X(at_s) X(me) X(keys) X(public_keys) X(ciphers) X(decrypt) X(version) X(_tick) \
    X(_first_tick) X(_time_base) X(_routine) X(_decode) X(_heard) X(_authenticator) X(overheard) X(has_mac) \
    X(_last_blocks) X(twins) X(boots) X(_vetted)
#define FIELD(it) PyObject *it;
static struct { NAMES(FIELD) } name;

/* The references that one call has made. After an error they are NULL, which every helper passes on. */
typedef struct { int count; PyObject *each[40]; } Held;
static PyObject *hold(Held *held, PyObject *it) { return held->each[held->count++] = it; }
#define HOLD(it) hold(held, PyErr_Occurred() ? NULL : (it))
#define GET(object, field) HOLD(PyObject_GetAttr(object, name.field))
#define BYTES(start, size) HOLD(PyBytes_FromStringAndSize((const char *)(start), size))
static long long number(PyObject *it) { return it ? PyLong_AsLongLong(it) : -1; }
static PyObject *item(PyObject *dict, PyObject *key) { return dict && key && PyDict_Check(dict) ? PyDict_GetItemWithError(dict, key) : NULL; }
static int is_boot(PyObject *it, const uint8_t *boot) {
    return PyBytes_Check(it) && PyBytes_GET_SIZE(it) == BOOT && !memcmp(PyBytes_AS_STRING(it), boot, BOOT);
}

/* Returns its size, or -1 if no tick of the present ends in that digit. */
static int write_date(Held *held, PyObject *link, int digit, uint8_t *date) {
    if (digit == UNDATED_DIGIT) return 0;
    const long long now = number(GET(link, _tick)), first = number(GET(link, _first_tick));
    const long long base = number(GET(link, _time_base)), version = number(GET(link, version));
    const long long oldest = Py_MAX(now - FRESH_TICKS, first);
    const long long tick = oldest + ((digit - oldest) % UNDATED_DIGIT + UNDATED_DIGIT) % UNDATED_DIGIT;
    for (int i = 0; i < 8; i++) date[i] = (uint64_t)base >> (56 - 8 * i), date[8 + i] = (uint64_t)tick >> (56 - 8 * i);
    date[DATE] = version;
    return tick > now + FRESH_TICKS ? -1 : DATE + (version != 0);
}

/* The byte of a replay filter that has that count, if it is in the block that the sender was last heard in. */
static char *seen_byte(PyObject *filters, int which, PyObject *sender, const uint8_t *boot, uint32_t count) {
    PyObject *last = item(filters ? PyTuple_GetItem(filters, which) : NULL, sender);
    if (!last || !PyTuple_Check(last) || PyTuple_GET_SIZE(last) != 3) return NULL;
    PyObject *bits = PyTuple_GET_ITEM(last, 2);
    if (!is_boot(PyTuple_GET_ITEM(last, 0), boot) || number(PyTuple_GET_ITEM(last, 1)) != count / REPLAY_BLOCK) return NULL;
    if (!PyByteArray_Check(bits) || PyByteArray_GET_SIZE(bits) != REPLAY_BLOCK / 8) return NULL;
    return PyByteArray_AS_STRING(bits) + count % REPLAY_BLOCK / 8;
}

/* `filter` is the index of its replay filter: its kind of proof, plus 3 if it has no date. */
static PyObject *admit(Held *held, PyObject *link, PyObject *arrival, PyObject *message, const uint8_t *header, int filter) {
    const int from = (header[0] << 8 | header[1]) % SENDERS, is_proven = filter % 3;
    const uint32_t count = (uint32_t)header[WHO] << 24 | header[WHO + 1] << 16 | header[WHO + 2] << 8 | header[WHO + 3];
    const uint8_t *boot = header + 2;
    PyObject *sender = HOLD(PyLong_FromLong(from));
    PyObject *at_s = GET(arrival, at_s), *type = GET(link, _heard), *twins = GET(link, twins);
    PyObject *heard = HOLD(PyObject_CallFunctionObjArgs(type, sender, message, at_s, NULL));
    PyObject *filters = GET(link, _last_blocks), *boots = item(GET(twins, boots), sender), *known = NULL, *span = NULL;
    if (from != GATEWAY) {
        Py_ssize_t first = 0;
        if (!boots || !PyDict_Check(boots) || PyDict_GET_SIZE(boots) > 1) return NULL;
        if (is_proven && !(PyDict_Next(boots, &first, &known, &span) && is_boot(known, boot))) return NULL;
    }
    char *seen = seen_byte(filters, filter, sender, boot, count);
    if (!seen || *seen >> count % 8 & 1 || PyErr_Occurred() || (span && PyList_SetItem(span, 1, Py_NewRef(at_s)))) return NULL;
    *seen |= 1 << count % 8;
    return Py_NewRef(heard);
}

/* The link's `_vetted` heartbeat, if this is the same statement under the same signature. */
static PyObject *repeated(Held *held, PyObject *link, PyObject *vetted, const uint8_t *date, PyObject *plain) {
    PyObject *known = PyTuple_GET_ITEM(vetted, 0);
    const uint8_t *its_date = (uint8_t *)PyBytes_AS_STRING(known) + WHO;
    uint64_t tick = 0, period = 0;
    for (int i = 8; i < DATE; i++) tick = tick << 8 | date[i], period = period << 8 | its_date[i];
    const int is_same = PyBytes_GET_SIZE(known) == WHO + DATE + PyBytes_GET_SIZE(plain) && !memcmp(its_date, date, 8) &&
                        period == tick / FRESH_TICKS && !memcmp(its_date + DATE, PyBytes_AS_STRING(plain), PyBytes_GET_SIZE(plain));
    return is_same && number(PyTuple_GET_ITEM(vetted, 1)) == number(GET(link, _tick)) ? PyTuple_GET_ITEM(vetted, 2) : NULL;
}

static int is_from(PyObject *vetted, int from, const uint8_t *boot) {
    PyObject *known = vetted && PyTuple_Check(vetted) && PyTuple_GET_SIZE(vetted) == 3 ? PyTuple_GET_ITEM(vetted, 0) : NULL;
    const uint8_t *who = known && PyBytes_Check(known) && PyBytes_GET_SIZE(known) > WHO + DATE ? (uint8_t *)PyBytes_AS_STRING(known) : NULL;
    return who && (who[0] << 8 | who[1]) == from && !memcmp(who + 2, boot, BOOT);
}

static PyObject *accept_routine(Held *held, PyObject *link, PyObject *arrival) {
    PyObject *datagram = GET(arrival, datagram);
    if (!datagram || !PyBytes_Check(datagram)) return NULL;
    const uint8_t *header = (uint8_t *)PyBytes_AS_STRING(datagram), *boot = header + 2;
    const Py_ssize_t size = PyBytes_GET_SIZE(datagram);
    if (size < HEADER || size > MAX_DATAGRAM) return NULL;
    const int macs = (header[0] << 8 | header[1]) / SENDERS, from = (header[0] << 8 | header[1]) % SENDERS;
    PyObject *vetted = macs == SIGNED ? GET(link, _vetted) : NULL;
    if ((macs > MOST_MACS && !is_from(vetted, from, boot)) || from == number(GET(link, me))) return NULL;

    uint8_t covered[HEADER + DATE + MAX_DATAGRAM], *date = covered + HEADER - 1; /* by a MAC */
    const int date_size = write_date(held, link, header[HEADER - 1], date);
    PyObject *sender = HOLD(PyLong_FromLong(from)), *keys = GET(link, keys), *ciphers = GET(keys, ciphers);
    if (date_size < 0 || !item(GET(keys, public_keys), sender)) return NULL;
    PyObject *sealed[] = {HOLD(PySequence_GetItem(ciphers, 0)), BYTES(header, HEADER), BYTES(header + HEADER, size - HEADER), BYTES(date, date_size)};
    PyObject *plain = HOLD(PyObject_VectorcallMethod(name.decrypt, sealed, 4, NULL));
    if (!plain || !PyBytes_Check(plain)) return NULL;
    if (vetted) {
        PyObject *beat = date_size ? repeated(held, link, vetted, date, plain) : NULL;
        return beat ? admit(held, link, arrival, beat, header, 2) : NULL;
    }
    const char *text = PyBytes_AS_STRING(plain);
    const Py_ssize_t body_size = PyBytes_GET_SIZE(plain) - macs * MAC_BYTES;
    if (body_size <= 0 || body_size > MAX_DATAGRAM) return NULL;
    PyObject *body = macs ? BYTES(text, body_size) : plain, *decode = GET(link, _decode);
    PyObject *message = HOLD(PyObject_CallOneArg(decode, body));
    PyObject *listed = message ? item(GET(link, _routine), (PyObject *)Py_TYPE(message)) : NULL;
    const int rules = number(listed);
    if (!listed || (!date_size && !(rules & MAY_BE_UNDATED)) || (rules & IS_GATEWAYS && from != GATEWAY)) return NULL;

    int is_proven = 0;
    if (!(rules & IS_ANONYMOUS)) {
        PyObject *authenticator = GET(link, _authenticator), *overheard = GET(authenticator, overheard);
        if ((is_proven = from == GATEWAY || !overheard || PySet_Contains(overheard, (PyObject *)Py_TYPE(message)) != 1)) {
            memcpy(covered, header, HEADER - 1), covered[0] = from >> 8, memcpy(date + date_size, text, body_size);
            PyObject *asked[] = {authenticator, sender, BYTES(text + body_size, macs * MAC_BYTES), BYTES(covered, HEADER - 1 + date_size + body_size)};
            if (HOLD(PyObject_VectorcallMethod(name.has_mac, asked, 4, NULL)) != Py_True) return NULL;
        }
    }

    return admit(held, link, arrival, message, header, 3 * !date_size + is_proven);
}

static PyObject *open_routine(PyObject *module, PyObject *const *arguments, Py_ssize_t count) {
    if (count != 2) return PyErr_Format(PyExc_TypeError, "it takes a link and an arrival");
    Held held;
    held.count = 0;
    PyObject *heard = accept_routine(&held, arguments[0], arguments[1]);
    while (held.count) Py_XDECREF(held.each[--held.count]);
    if (heard || (PyErr_Occurred() && !PyErr_ExceptionMatches(PyExc_Exception))) return heard;
    PyErr_Clear(); /* the full way meets the same error, and knows what it means */
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {{"open_routine", (PyCFunction)(void *)open_routine, METH_FASTCALL, NULL}, {0}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_link", NULL, 0, methods};

PyMODINIT_FUNC PyInit__link(void) {
#define INTERN(it) if (!(name.it = PyUnicode_InternFromString(#it))) return NULL;
    NAMES(INTERN)
    return PyModuleDef_Init(&definition);
}
