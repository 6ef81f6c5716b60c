/* The driver's loop while a station has lent its routine. It is `Driver.run` for plain timers, and ends at any news. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdbool.h>
#include <sys/select.h>

#define NAMES(X) X(step) X(wake_at_s) X(needs_sound_at_s) X(restamp) X(topic)
#define DECLARE(it) PyObject *it;
static struct { NAMES(DECLARE) } name;

typedef struct {
    int radio, disk;
    PyObject *now_s, *read, *send, *rest, *goes_on, *Send, *Overslept;
    double overslept_s, longest_sleep_s;
} Wiring;

/* These three take the reference that they are given, which is NULL after an error. */
static double real(PyObject *number) {
    const double value = number ? PyFloat_AsDouble(number) : NAN;
    Py_XDECREF(number);
    return PyErr_Occurred() ? NAN : value;
}

static PyObject *call(PyObject *function, PyObject *argument) {
    PyObject *result = argument ? PyObject_CallOneArg(function, argument) : NULL;
    Py_XDECREF(argument);
    return result;
}

static bool add(PyObject *inputs, PyObject *input) {
    const bool is_added = input && (input == Py_None || !PyList_Append(inputs, input));
    Py_XDECREF(input);
    return is_added;
}

static bool sleeps_undisturbed(const Wiring *by, double rest_s) {
    const long long us = ceil(1e6 * fmax(rest_s, 0));
    fd_set readable;
    int count;
    FD_ZERO(&readable);
    FD_SET(by->radio, &readable);
    FD_SET(by->disk, &readable);
    Py_BEGIN_ALLOW_THREADS
    count = select(Py_MAX(by->radio, by->disk) + 1, &readable, NULL, NULL, &(struct timeval){us / 1000000, us % 1000000});
    Py_END_ALLOW_THREADS
    return !count;
}

static bool goes_on(const Wiring *by) {
    PyObject *answer = by->goes_on == Py_None ? Py_NewRef(Py_True) : PyObject_CallNoArgs(by->goes_on);
    const bool does = answer == Py_True;
    Py_XDECREF(answer);
    return does;
}

static bool transmit(const Wiring *by, PyObject *send) {
    PyObject *restamp = PyObject_GetAttr(send, name.restamp), *leaving = restamp == Py_None ? Py_NewRef(send) : NULL;
    if (restamp && !leaving) {
        PyObject *datagram = call(restamp, PyObject_CallNoArgs(by->now_s));
        PyObject *topic = datagram ? PyObject_GetAttr(send, name.topic) : NULL;
        leaving = topic ? PyObject_Vectorcall(by->Send, (PyObject *[]){topic, datagram}, 2, NULL) : NULL;
        Py_XDECREF(datagram), Py_XDECREF(topic);
    }
    Py_XDECREF(restamp), Py_XDECREF(call(by->send, leaving));
    return !PyErr_Occurred();
}

/* Returns false if the routine has declined the step, which leaves its `inputs`. */
static bool step(const Wiring *by, PyObject *routine, double now_s, double due_s, PyObject *inputs) {
    const bool is_late = now_s > due_s + by->overslept_s;
    if (is_late && !add(inputs, call(by->Overslept, PyFloat_FromDouble(now_s - due_s)))) return false;
    const double needs_sound_at_s = real(PyObject_GetAttr(routine, name.needs_sound_at_s));
    if (now_s >= needs_sound_at_s) add(inputs, call(by->read, PyFloat_FromDouble(now_s)));
    PyObject *now = PyErr_Occurred() ? NULL : PyFloat_FromDouble(now_s);
    PyObject *sends = now ? PyObject_VectorcallMethod(name.step, (PyObject *[]){routine, now, inputs}, 3, NULL) : NULL;
    bool is_done = sends && PyList_Check(sends) && !PyList_SetSlice(inputs, 0, PY_SSIZE_T_MAX, NULL);
    for (Py_ssize_t i = 0; is_done && i < PyList_GET_SIZE(sends); i++) is_done = transmit(by, PyList_GET_ITEM(sends, i));
    Py_XDECREF(now), Py_XDECREF(sends);
    return is_done;
}

static PyObject *follow(PyObject *module, PyObject *arguments) {
    Wiring by;
    PyObject *routine, *inputs;
    double due_s, patient_until_s;
    if (!PyArg_ParseTuple(arguments, "O(iiOOOOOOOdd)dd", &routine, &by.radio, &by.disk, &by.now_s, &by.read, &by.send, &by.rest,
                          &by.goes_on, &by.Send, &by.Overslept, &by.overslept_s, &by.longest_sleep_s, &due_s, &patient_until_s))
        return NULL;
    if (Py_MIN(by.radio, by.disk) < 0 || Py_MAX(by.radio, by.disk) >= FD_SETSIZE)
        return PyErr_Format(PyExc_ValueError, "a file descriptor is out of range");
    if (!(inputs = PyList_New(0))) return NULL;
    for (double now_s; !isnan(now_s = real(PyObject_CallNoArgs(by.now_s)));) {
        const double rest_s = fmin(due_s - now_s, by.longest_sleep_s);
        if (rest_s <= 0) due_s = INFINITY; /* it does not sleep, so it cannot oversleep */
        if (!sleeps_undisturbed(&by, rest_s) || !goes_on(&by)) break;
        now_s = real(PyObject_CallNoArgs(by.now_s));
        if (isnan(now_s) || !step(&by, routine, now_s, due_s, inputs)) break;
        const double wanted_s = fmin(real(PyObject_GetAttr(routine, name.wake_at_s)), now_s + by.longest_sleep_s);
        if (PyErr_Occurred() || (due_s = real(call(by.rest, PyFloat_FromDouble(wanted_s)))) != wanted_s) break;
        if (now_s >= patient_until_s) break; /* the lazy datagrams are due, and its sound has not had to wait for them */
    }
    if (PyErr_Occurred()) return Py_DECREF(inputs), NULL;
    return Py_BuildValue("dN", due_s, inputs);
}

static PyMethodDef methods[] = {{"follow", follow, METH_VARARGS, NULL}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_driver", NULL, 0, methods};

PyMODINIT_FUNC PyInit__driver(void) {
#define INTERN(it) if (!(name.it = PyUnicode_InternFromString(#it))) return NULL;
    NAMES(INTERN)
    return PyModuleDef_Init(&definition);
}
