/* A run of ordinary readings through the minimum-delay Kalman filter. `MinDelayKalman.add` is the reference. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>

typedef struct { double noise_gain, noise_decay, mean_overshoot, wander, most_noise_s, noise_stds, stds, surprise, misses; } Tuning;
typedef struct { double offset, drift, trend, offset_drift, offset_trend, drift_trend; } Covariance;
typedef struct {
    double at_s, offset_s, drift, trend, offset_std_s, noise_s, least_noise_s, misses, near_misses, surprises;
    Covariance p;
} State;

static void advance(State *it, const Tuning *by, double span_s) {
    Covariance *p = &it->p;
    const double bend = span_s * span_s / 2;
    const double with_offset = p->offset + span_s * p->offset_drift + bend * p->offset_trend;
    const double with_drift = p->offset_drift + span_s * p->drift + bend * p->drift_trend;
    p->offset_trend += span_s * p->drift_trend + bend * p->trend;
    p->offset = with_offset + span_s * with_drift + bend * p->offset_trend;
    p->offset_drift = with_drift + span_s * p->offset_trend;
    p->drift += span_s * (2 * p->drift_trend + span_s * p->trend);
    p->drift_trend += span_s * p->trend;
    p->trend += fabs(span_s) * by->wander;
    it->drift += it->trend * span_s, it->offset_std_s = sqrt(p->offset), it->misses = it->near_misses = 0;
}

static double window_of(const State *it, const Tuning *by) { return Py_MAX(by->noise_stds * it->noise_s, by->stds * it->offset_std_s); }

/* Returns 0, with nothing changed, if the reading may show that the envelope has moved. */
static int add(State *state, const Tuning *by, double at_s, double offset_s) {
    const double span_s = at_s - state->at_s, expected_s = state->offset_s + span_s * (state->drift + span_s * state->trend / 2);
    const double under_s = expected_s - offset_s;
    if (under_s > window_of(state, by)) {
        if (state->misses >= by->misses) return 0;
        state->misses++, state->near_misses += under_s < by->most_noise_s / 2;
        return 1;
    }
    State it = *state;
    it.at_s = at_s, it.offset_s = expected_s;
    advance(&it, by, span_s);
    const double variance = it.offset_std_s * it.offset_std_s, spread_s = sqrt(variance + it.noise_s * it.noise_s);
    if (!(under_s >= -by->surprise * spread_s)) return 0;
    it.noise_s *= 1 + (under_s < 0 ? by->noise_gain * (-under_s / spread_s - by->mean_overshoot) : -by->noise_decay);
    it.noise_s = Py_MIN(Py_MAX(it.noise_s, it.least_noise_s), by->most_noise_s), it.surprises *= 0.95;

    const double window_s = window_of(&it, by), height = (under_s - variance / window_s) / spread_s;
    const double hazard = sqrt(2 / M_PI) * exp(-height * height / 2) / erfc(-height / sqrt(2));
    const double slope = hazard / spread_s - 1 / window_s, curvature = hazard * (hazard + height) / (spread_s * spread_s);
    const double offset = it.p.offset, drift = it.p.offset_drift, trend = it.p.offset_trend;
    it.offset_s += offset * slope, it.drift += drift * slope, it.trend += trend * slope;
    it.p.offset -= curvature * offset * offset, it.p.offset_drift -= curvature * offset * drift;
    it.p.offset_trend -= curvature * offset * trend, it.p.drift -= curvature * drift * drift;
    it.p.drift_trend -= curvature * drift * trend, it.p.trend -= curvature * trend * trend;
    *state = it;
    return 1;
}

static int read_doubles(PyObject *tuple, void *into, size_t size) {
    if (!PyTuple_Check(tuple) || PyTuple_GET_SIZE(tuple) * sizeof(double) != size)
        return PyErr_SetString(PyExc_ValueError, "the arguments do not fit each other"), 0;
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(tuple); i++) {
        const double value = PyFloat_AsDouble(PyTuple_GET_ITEM(tuple, i));
        if (value == -1 && PyErr_Occurred()) return 0;
        memcpy((char *)into + i * sizeof value, &value, sizeof value);
    }
    return 1;
}

static PyObject *add_ordinary(PyObject *module, PyObject *arguments) {
    PyObject *tuning_tuple, *state_tuple, *readings;
    Tuning tuning;
    union { State named; double each[sizeof(State) / sizeof(double)]; } state;
    if (!PyArg_ParseTuple(arguments, "OOO!", &tuning_tuple, &state_tuple, &PyList_Type, &readings)) return NULL;
    if (!read_doubles(tuning_tuple, &tuning, sizeof tuning) || !read_doubles(state_tuple, &state, sizeof state)) return NULL;
    Py_ssize_t taken = 0;
    for (double reading[2]; taken < PyList_GET_SIZE(readings); taken++) {
        if (!read_doubles(PyList_GET_ITEM(readings, taken), reading, sizeof reading)) return NULL;
        if (!add(&state.named, &tuning, reading[0], reading[1])) break;
    }
    PyObject *after = PyTuple_New(Py_ARRAY_LENGTH(state.each));
    for (Py_ssize_t i = 0; after && i < PyTuple_GET_SIZE(after); i++) {
        PyObject *value = PyFloat_FromDouble(state.each[i]);
        if (value) PyTuple_SET_ITEM(after, i, value);
        else Py_CLEAR(after);
    }
    return Py_BuildValue("nN", taken, after);
}

static PyMethodDef methods[] = {{"add_ordinary", add_ordinary, METH_VARARGS, NULL}, {0}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kalman", NULL, 0, methods};

PyMODINIT_FUNC PyInit__kalman(void) { return PyModuleDef_Init(&definition); }
