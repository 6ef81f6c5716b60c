/* What a routine knows, and how it borrows that from the node's own objects. Each field has its name there. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { BLOCK = 1024, RATE_HZ = 16000, MOST_UNCUT = 16 * BLOCK, KNOTS = 4 };
static const double SLOT_S = (double)BLOCK / RATE_HZ;

typedef double Real;
typedef long long Whole;
typedef PyObject *Object;
enum { KIND_Real, KIND_Whole, KIND_Object };
enum { READS, CHANGES };

#define TOOLS(X, S) \
    X(S, Object, interpolate, READS) X(S, Object, expansions, READS) X(S, Object, to_float16, READS) \
    X(S, Object, in_band_rms, READS) X(S, Object, encode, READS) X(S, Object, steps, READS) \
    X(S, Object, has_pre_echo, READS) X(S, Object, pack, READS) X(S, Object, replace, READS) \
    X(S, Object, sha256, READS) X(S, Object, Signal, READS) X(S, Object, Send, READS) X(S, Object, Capture, READS) \
    X(S, Object, Overslept, READS) X(S, Object, sparse_topic, READS) X(S, Object, dense_topic, READS) \
    X(S, Whole, reach, READS) X(S, Whole, batch_slots, READS) X(S, Whole, most_held_ms, READS) \
    X(S, Whole, fine_bytes, READS) X(S, Whole, smeared_bytes, READS) X(S, Real, early_s, READS) \
    X(S, Real, retry_s, READS) X(S, Real, punctual_s, READS) X(S, Real, quiet_from_s, READS) \
    X(S, Real, step_per_floor, READS) X(S, Real, fine_step_per_floor, READS) X(S, Real, fine_slack, READS) \
    X(S, Object, encode_filtered, READS) X(S, Real, finest_share, READS)
#define TERMS(X, S) \
    X(S, Real, from_s, READS) X(S, Real, until_s, READS) X(S, Real, last_sample, READS) X(S, Real, usual_late_s, READS) \
    X(S, Object, put_off, READS) X(S, Object, take_back, READS)
#define SEALING(X, S) \
    X(S, Object, topic, READS) X(S, Object, header, READS) X(S, Object, who, READS) X(S, Object, date, READS) \
    X(S, Object, macs, READS) X(S, Object, encrypt, READS)
#define SIGNALS(X, S) \
    X(S, Real, oldest_s, READS) X(S, Whole, target_bytes, READS) X(S, Whole, may_be_fine, READS) X(S, Whole, is_steady, READS)
#define BAND_FILTER(X, S) X(S, Object, step_indices, READS) X(S, Object, is_narrow, READS) X(S, Object, must_match, READS)
#define SKETCHES(X, S) X(S, Object, report, READS) X(S, Object, sketch, READS) X(S, Whole, batches, READS)
#define BEACONS(X, S) X(S, Object, beacon, READS) X(S, Whole, count, READS) X(S, Whole, sparse, READS)
#define NODE(X, S) \
    X(S, Real, wake_at_s, CHANGES) X(S, Real, needs_sound_at_s, CHANGES) X(S, Real, _audio_due_s, CHANGES) \
    X(S, Real, _sketch_at_s, CHANGES) X(S, Real, _time_due_s, CHANGES) X(S, Real, _answer_at_s, READS) \
    X(S, Real, _review_by_s, READS) X(S, Real, _keeper_due_s, READS)
#define LINK(X, S) X(S, Whole, _sent, CHANGES) X(S, Whole, sent_bytes, CHANGES)
#define CAPTURE(X, S) \
    X(S, Whole, _uncut_from, CHANGES) X(S, Whole, _uncut_to, CHANGES) X(S, Whole, _next_slot, CHANGES) \
    X(S, Real, _whole_at, CHANGES) X(S, Real, delivered_until_s, CHANGES) X(S, Whole, overdue_slot, CHANGES) \
    X(S, Real, delay_s, READS) X(S, Real, wait_s, READS) X(S, Object, _uncut, READS)
#define MEMBER(X, S) X(S, Whole, _slots_captured, CHANGES) X(S, Whole, _fine_slots, CHANGES) X(S, Real, send_offset_s, READS)
#define FLOOR(X, S) X(S, Real, rms, CHANGES) X(S, Real, _most_rms, CHANGES) X(S, Real, _LEAST, READS) X(S, Real, _RISE, READS)
#define SKETCHER(X, S) \
    X(S, Whole, _next_slot, CHANGES) X(S, Whole, _batch, CHANGES) X(S, Whole, _batches, CHANGES) \
    X(S, Whole, _sent_bytes, CHANGES) X(S, Real, _send_offset_s, READS) X(S, Object, _blocks, READS)
#define MASTER(X, S) X(S, Real, _due_s, CHANGES) X(S, Object, _topic, CHANGES)
#define CLOCK(X, S) \
    X(S, Object, line, READS) X(S, Object, knots, READS) X(S, Real, head_start_s, READS) \
    X(S, Real, corrected_from_s, READS) X(S, Real, ppm, READS)

typedef struct {
    const char *text;
    int kind, use;
    size_t offset;
    PyObject *name;
} Field;

/* A part is its `owner`, which is NULL if the node has none, and copies of some of that one's attributes. */
#define DECLARE(S, Kind, field, use) Kind field;
#define DESCRIBE(S, Kind, field, use) {#field, KIND_##Kind, use, offsetof(S, field)},
#define PART(S, FIELDS) \
    typedef struct { PyObject *owner; FIELDS(DECLARE, S) } S; \
    static Field S##_fields[] = {FIELDS(DESCRIBE, S){0}};
PART(Tools, TOOLS) PART(Terms, TERMS) PART(Sealing, SEALING) PART(Signals, SIGNALS) PART(Sketches, SKETCHES)
PART(Beacons, BEACONS) PART(Node, NODE) PART(Link, LINK) PART(Capture, CAPTURE) PART(Member, MEMBER)
PART(Floor, FLOOR) PART(Sketcher, SKETCHER) PART(Master, MASTER) PART(Clock, CLOCK) PART(BandFilter, BAND_FILTER)

/* Each part of a routine, and in which attribute of which earlier part its owner is found. */
#define PARTS(X) \
    X(Node, node, terms, node) X(Link, link, terms, link) X(Clock, clock, terms, clock) X(Capture, capture, terms, capture) \
    X(Signals, signals, terms, signals) X(Member, member, signals, member) X(Floor, floor, member, floor) \
    X(BandFilter, band_filter, signals, band_filter) \
    X(Sealing, signal_sealing, signals, sealing) X(Sketches, sketches, terms, sketches) \
    X(Sketcher, sketcher, sketches, sketcher) X(Sealing, sketch_sealing, sketches, sealing) \
    X(Beacons, beacons, terms, beacons) X(Master, master, beacons, master) X(Sealing, beacon_sealing, beacons, sealing)

typedef struct { double local_s, count_s, drift; } Knot;
#define DECLARE_PART(S, part, parent, attribute) S part;
typedef struct {
    PyObject_HEAD
    Terms terms;
    PARTS(DECLARE_PART)
    struct { double local_s, room_s, span_s, rate; } line;
    Knot knots[KNOTS]; /* the newest first */
    int knot_count;
    PyObject *cuts, *sent; /* lists, for `take_back` */
    bool is_open;
    float uncut[MOST_UNCUT];
} Routine;

static Tools tools;

#define AT(Kind, part, field) (*(Kind *)((char *)(part) + (field)->offset))

/* It takes the reference to `owner`, which may be None. */
static bool borrow(void *part, Field *fields, PyObject *owner) {
    if (!owner) return false;
    if (owner == Py_None) return Py_DECREF(owner), true;
    Py_XSETREF(*(PyObject **)part, owner);
    for (Field *it = fields; it->text; it++) {
        if (!it->name && !(it->name = PyUnicode_InternFromString(it->text))) return false;
        PyObject *value = PyObject_GetAttr(owner, it->name);
        if (!value) return false;
        if (it->kind == KIND_Real) AT(Real, part, it) = PyFloat_AsDouble(value);
        else if (it->kind == KIND_Whole) AT(Whole, part, it) = PyLong_AsLongLong(value);
        else Py_XSETREF(AT(Object, part, it), Py_NewRef(value));
        Py_DECREF(value);
        if (PyErr_Occurred()) return false;
    }
    return true;
}

static bool give_back(void *part, const Field *fields) {
    PyObject *owner = *(PyObject **)part;
    for (const Field *it = fields; owner && it->text; it++) {
        if (it->use != CHANGES) continue;
        PyObject *value = it->kind == KIND_Real    ? PyFloat_FromDouble(AT(Real, part, it))
                          : it->kind == KIND_Whole ? PyLong_FromLongLong(AT(Whole, part, it))
                                                   : Py_NewRef(AT(Object, part, it));
        const bool has_failed = !value || PyObject_SetAttr(owner, it->name, value);
        Py_XDECREF(value);
        if (has_failed) return false;
    }
    return true;
}

static void let_go(void *part, const Field *fields) {
    for (const Field *it = fields; it->text; it++) if (it->kind == KIND_Object) Py_CLEAR(AT(Object, part, it));
    Py_CLEAR(*(PyObject **)part);
}
