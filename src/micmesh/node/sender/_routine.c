/* A calm node's steps between two reviews: it cuts blocks, and sends signals, sketches and beacons. See routine.py.
 *
 * Each function names its twin in Python, and gives the same bytes. Libraries do the coding, hashing and sealing. */
#include "_routine.h"

#include <structmember.h>

enum { HEADER = 14, WHO = 9, MOST_DATE = 17, MAX_DATAGRAM = 1400, TAG_BYTES = 16, IP_BYTES = 28 };

#define NAMES(X) X(first_sample) X(samples) X(late_s) X(copy) X(update) X(digest) X(_sent)
#define DECLARE_NAME(it) PyObject *it;
static struct { NAMES(DECLARE_NAME) PyObject *of_signal, *of_sketches, *of_beacon; } name;

/* The references that one piece of work has made. After an error all further ones are NULL. */
typedef struct { int count; PyObject *each[32]; } Held;
static PyObject *hold(Held *held, PyObject *it) { return held->each[held->count++] = it; }
static bool release(Held *held) {
    while (held->count) Py_XDECREF(held->each[--held->count]);
    return !PyErr_Occurred();
}
#define HOLDING Held held; held.count = 0
#define HOLD(it) hold(&held, PyErr_Occurred() ? NULL : (it))
#define REAL(it) HOLD(PyFloat_FromDouble(it))
#define WHOLE(it) HOLD(PyLong_FromLongLong(it))
#define BYTES(start, size) HOLD(PyBytes_FromStringAndSize((const char *)(start), size))
#define TRUTH(it) ((it) ? Py_True : Py_False)
#define CALL_WITH(function, keywords, positional, ...) \
    ({ PyObject *given[] = {__VA_ARGS__}; HOLD(PyObject_Vectorcall(function, given, positional, keywords)); })
#define CALL(function, ...) CALL_WITH(function, NULL, sizeof given / sizeof *given, __VA_ARGS__)

static bool refuse(const char *why) {
    if (!PyErr_Occurred()) PyErr_SetString(PyExc_ValueError, why);
    return false;
}

static bool put(uint8_t **at, const uint8_t *end, PyObject *bytes) {
    if (!bytes || !PyBytes_Check(bytes) || PyBytes_GET_SIZE(bytes) > end - *at) return refuse("it fits no datagram");
    memcpy(*at, PyBytes_AS_STRING(bytes), PyBytes_GET_SIZE(bytes));
    *at += PyBytes_GET_SIZE(bytes);
    return true;
}

/* `CountClock.count_s`, and then `RoomClock.room_s` and `local_s`. Before the oldest knot they give NaN. */
static double count_s(const Routine *it, double local_s) {
    for (const Knot *knot = it->knots; knot < it->knots + it->knot_count; knot++)
        if (knot->local_s <= local_s) return knot->count_s + (local_s - knot->local_s) * (1 + knot->drift);
    return NAN;
}

static double corrected_s(const Clock *by, double count_s) { return count_s + fmax(count_s - by->corrected_from_s, 0) * by->ppm * 1e-6; }

static double room_s(const Routine *it, double local_s) {
    const double elapsed_s = local_s - it->line.local_s;
    if (0 <= elapsed_s && elapsed_s < it->line.span_s) return it->line.room_s + elapsed_s * it->line.rate;
    return it->clock.head_start_s + corrected_s(&it->clock, count_s(it, local_s));
}

static double local_s(const Routine *it, double room_s) {
    const double elapsed_s = (room_s - it->line.room_s) / it->line.rate;
    if (0 <= elapsed_s && elapsed_s < it->line.span_s) return it->line.local_s + elapsed_s;
    double count_s = room_s - it->clock.head_start_s;
    count_s -= fmax(count_s - it->clock.corrected_from_s, 0) * it->clock.ppm / (1e6 + it->clock.ppm);
    for (const Knot *knot = it->knots; knot < it->knots + it->knot_count; knot++)
        if (knot->count_s <= count_s) return knot->local_s + (count_s - knot->count_s) / (1 + knot->drift);
    return NAN;
}

/* `CaptureBuffer.late_s`. */
static double sound_late_s(const Routine *it) { return it->capture.delay_s + it->capture.wait_s; }

static double sample_at(const Routine *it, Whole slot) { return (local_s(it, slot * SLOT_S) + it->capture.delay_s) * RATE_HZ; }

/* `Link._seal`. */
static PyObject *seal(Link *link, const Sealing *by, PyObject *message) {
    HOLDING;
    uint8_t header[HEADER] = {0}, covered[WHO + 4 + MOST_DATE + MAX_DATAGRAM], *at = header;
    put(&at, header + HEADER, by->header);
    const uint32_t count = ++link->_sent;
    for (int i = 0; i < 4; i++) covered[WHO + i] = header[WHO + i] = count >> (24 - 8 * i);
    at = covered, put(&at, covered + WHO, by->who);
    at = covered + WHO + 4, put(&at, at + MOST_DATE, by->date);
    const uint8_t *body = at, *end = body + MAX_DATAGRAM - HEADER - TAG_BYTES;
    put(&at, end, CALL(tools.pack, message));
    const Py_ssize_t macs = PyTuple_Size(by->macs);
    PyObject *hash = macs > 0 ? CALL(tools.sha256, BYTES(covered, at - covered)) : NULL;
    PyObject *digest = hash ? HOLD(PyObject_CallMethodNoArgs(hash, name.digest)) : NULL;
    for (Py_ssize_t i = 0; i < macs; i++) {
        HOLDING;
        PyObject *mac = HOLD(PyObject_CallMethodNoArgs(PyTuple_GET_ITEM(by->macs, i), name.copy));
        HOLD(PyObject_CallMethodOneArg(mac, name.update, digest));
        put(&at, end, HOLD(PyObject_CallMethodNoArgs(mac, name.digest)));
        release(&held);
    }
    PyObject *nonce = BYTES(header, HEADER), *sealed = CALL(by->encrypt, nonce, BYTES(body, at - body), by->date);
    PyObject *datagram = sealed ? PySequence_Concat(nonce, sealed) : NULL;
    release(&held);
    return datagram;
}

/* `Link._offer`. */
static void offer(Routine *it, const Sealing *by, PyObject *topic, PyObject *message, PyObject *restamp, PyObject *effects) {
    HOLDING;
    PyObject *datagram = HOLD(seal(&it->link, by, message)), *send = CALL(tools.Send, topic, datagram, restamp);
    if (send) it->link.sent_bytes += PyBytes_Size(datagram) + IP_BYTES, PyList_Append(effects, send);
    release(&held);
}

/* `Member.push_block`. */
static void send_signal(Routine *it, Whole slot, PyObject *block, double now_room_s, PyObject *effects) {
    HOLDING;
    Floor *floor = &it->floor;
    PyObject *level = CALL(tools.in_band_rms, block);
    const double rms = level ? PyFloat_AsDouble(level) : 0, age_s = now_room_s - (slot + 1) * SLOT_S;
    if (rms > floor->_LEAST) floor->rms = fmin(floor->_most_rms, rms), floor->_most_rms = floor->rms * floor->_RISE;
    it->member._slots_captured++, it->member._fine_slots -= it->member._fine_slots > 0;
    if (it->signal_sealing.owner && age_s < it->signals.oldest_s) {
        const bool is_asked = it->member._fine_slots && it->signals.may_be_fine;
        const double step = (is_asked ? tools.fine_step_per_floor : tools.step_per_floor) * floor->rms;
        const BandFilter *by = &it->band_filter;
        PyObject *target = WHOLE(is_asked ? tools.fine_bytes : it->signals.target_bytes), *filtered = Py_None;
        if (by->owner && !it->member._fine_slots)
            filtered = CALL(tools.encode_filtered, block, by->step_indices, by->is_narrow, by->must_match, REAL(tools.finest_share * step), target);
        const bool is_filtered = filtered && filtered != Py_None;
        PyObject *coded = is_filtered ? PyTuple_GET_ITEM(filtered, 0) : CALL(tools.encode, block, REAL(step), target);
        const Py_ssize_t size = coded ? PyBytes_Size(coded) : 0;
        PyObject *used = is_asked && size > 0 ? HOLD(PySequence_GetItem(tools.steps, (uint8_t)*PyBytes_AS_STRING(coded))) : NULL;
        PyObject *fine = TRUTH(used && PyFloat_AsDouble(used) <= tools.fine_slack * step && it->signals.is_steady);
        PyObject *smeared = Py_False;
        if (is_filtered) smeared = PyTuple_GET_ITEM(filtered, 1);
        else if (!is_asked && size >= tools.smeared_bytes) smeared = CALL(tools.has_pre_echo, block, coded);
        const double held_s = age_s - it->member.send_offset_s;
        const bool is_held = held_s > tools.punctual_s || slot == it->capture.overdue_slot || sound_late_s(it);
        const Whole held_ms = is_held ? fmin(fmax(nearbyint(1000 * held_s), 0), tools.most_held_ms) : 0;
        PyObject *signal = CALL_WITH(tools.Signal, name.of_signal, 2, WHOLE(slot), coded, fine, smeared, WHOLE(held_ms));
        PyObject *at_s = REAL(now_room_s), *sent = HOLD(PyTuple_Pack(2, signal, at_s));
        if (sent && !PyList_Append(it->sent, sent)) offer(it, &it->signal_sealing, it->signal_sealing.topic, signal, Py_None, effects);
    }
    release(&held);
}

/* `CaptureBuffer.cut`, and `Sketcher.push_block`. */
static bool cut(Routine *it, double now_room_s, PyObject *effects) {
    Capture *capture = &it->capture;
    if (capture->_uncut_to < capture->_whole_at) return true;
    double start = sample_at(it, capture->_next_slot), stop;
    for (; (stop = sample_at(it, capture->_next_slot + 1)) + tools.reach <= capture->_uncut_to; start = stop) {
        HOLDING;
        const Whole slot = capture->_next_slot++, most_blocks = (it->sketcher._batches + 1) * tools.batch_slots;
        PyObject *uncut = HOLD(PyMemoryView_FromMemory((char *)it->uncut, 4 * (capture->_uncut_to - capture->_uncut_from), PyBUF_READ));
        PyObject *block = HOLD(PyByteArray_FromStringAndSize(NULL, sizeof(float[BLOCK]))), *blocks = it->sketcher._blocks;
        CALL(tools.interpolate, tools.expansions, uncut, REAL(start - capture->_uncut_from), REAL((stop - start) / BLOCK), block);
        PyObject *fields[] = {WHOLE(slot), REAL(start), REAL(stop), CALL(tools.to_float16, block)};
        PyObject *kept = HOLD(PyTuple_Pack(4, fields[0], fields[1], fields[2], fields[3]));
        if (kept && !PyList_Append(it->cuts, kept) && !PyList_Append(blocks, block)) {
            if (PyList_GET_SIZE(blocks) > most_blocks) PyList_SetSlice(blocks, 0, PyList_GET_SIZE(blocks) - most_blocks, NULL);
            it->sketcher._next_slot = slot + 1;
            send_signal(it, slot, block, now_room_s, effects);
        }
        if (!release(&held)) return false;
    }
    capture->_whole_at = stop + tools.reach;
    const Whole dropped = Py_MIN((Whole)start - BLOCK, capture->_uncut_to) - capture->_uncut_from;
    if (dropped > 0) memmove(it->uncut, it->uncut + dropped, 4 * (capture->_uncut_to - (capture->_uncut_from += dropped)));
    return true;
}

/* `Sketcher.step`. */
static bool send_sketches(Routine *it, double now_room_s, PyObject *effects) {
    HOLDING;
    Sketcher *own = &it->sketcher;
    const double batch_s = tools.batch_slots * SLOT_S, turn_s = now_room_s + tools.early_s - own->_send_offset_s;
    const Whole batch = nearbyint((turn_s - fmod(turn_s, batch_s)) / batch_s), count = PyList_GET_SIZE(own->_blocks);
    if (batch >= own->_batch + own->_batches) {
        const Whole kbps = nearbyint((it->link.sent_bytes - own->_sent_bytes) * 8e-3 / ((batch - own->_batch) * batch_s));
        PyObject *each = CALL(it->sketches.sketch, HOLD(PyList_GetSlice(own->_blocks, 0, count)));
        PyObject *fields[] = {WHOLE(own->_next_slot - count), HOLD(PySequence_Tuple(each)), WHOLE(kbps)};
        PyObject *message = CALL_WITH(tools.replace, name.of_sketches, 1, it->sketches.report, fields[0], fields[1], fields[2]);
        own->_sent_bytes = it->link.sent_bytes, own->_batch = batch, own->_batches = it->sketches.batches;
        if (message && !PyList_SetSlice(own->_blocks, 0, count, NULL))
            offer(it, &it->sketch_sealing, it->sketch_sealing.topic, message, Py_None, effects);
    }
    it->node._sketch_at_s = local_s(it, (Py_MIN(batch, own->_batch) + own->_batches) * batch_s + own->_send_offset_s);
    return release(&held);
}

/* `CaptureBuffer.next_block_at_s`. */
static double next_block_at_s(Routine *it, double now_s) {
    Capture *capture = &it->capture;
    const Whole slot = room_s(it, now_s - sound_late_s(it)) / SLOT_S;
    const Whole awaited = slot - 2 <= capture->_next_slot && capture->_next_slot < slot ? capture->_next_slot : slot;
    const double due_s = (sample_at(it, awaited + 1) + tools.reach + 2) / RATE_HZ + capture->wait_s;
    const double turn_s = due_s + fmax(it->member.send_offset_s - sound_late_s(it), 0);
    if (now_s >= due_s) capture->overdue_slot = awaited;
    return awaited == slot ? turn_s : fmax(turn_s, now_s + tools.retry_s);
}

/* `Node._process_audio`. */
static bool process_audio(Routine *it, double now_s, PyObject *effects) {
    Node *node = &it->node;
    const double now_room_s = room_s(it, now_s);
    if (!cut(it, now_room_s, effects)) return false;
    if (now_s >= node->_sketch_at_s - tools.early_s && !send_sketches(it, now_room_s, effects)) return false;
    node->_audio_due_s = fmin(node->_answer_at_s, node->_sketch_at_s);
    if (it->signal_sealing.owner) node->_audio_due_s = fmin(node->_audio_due_s, next_block_at_s(it, now_s));
    node->needs_sound_at_s = node->_audio_due_s - tools.early_s;
    return true;
}

#define BEACON(it, at_s) CALL_WITH(tools.replace, name.of_beacon, 1, (it)->beacons.beacon, REAL(count_s(it, at_s)))

/* A `Send.restamp`, which may be called once the routine has closed. */
static PyObject *restamp(Routine *it, PyObject *leaves_at_s) {
    HOLDING;
    const double at_s = PyFloat_AsDouble(leaves_at_s);
    PyObject *beacon = BEACON(it, at_s);
    if (beacon && !it->is_open) borrow(&it->link, Link_fields, Py_NewRef(it->link.owner));
    PyObject *datagram = PyErr_Occurred() ? NULL : seal(&it->link, &it->beacon_sealing, beacon);
    if (datagram && !it->is_open && !give_back(&it->link, Link_fields)) Py_CLEAR(datagram);
    release(&held);
    return datagram;
}

/* `TimeMaster.beat`. */
static bool beat(Routine *it, double now_s, PyObject *effects) {
    HOLDING;
    static PyMethodDef method = {"restamp", (PyCFunction)restamp, METH_O, NULL};
    Master *master = &it->master;
    if (now_s >= master->_due_s) {
        PyObject *beacon = BEACON(it, now_s), *again = HOLD(PyCFunction_New(&method, (PyObject *)it));
        offer(it, &it->beacon_sealing, master->_topic, beacon, again, effects);
        const Whole count = it->beacons.count, sparse = it->beacons.sparse;
        const double into_slot_s = fmod(corrected_s(&it->clock, count_s(it, now_s)), SLOT_S);
        const double gap_s = (SLOT_S - tools.quiet_from_s) / count;
        const Whole turn = fmax(0, floor((into_slot_s - tools.quiet_from_s) / gap_s + 0.25) + 1);
        master->_due_s = now_s + tools.quiet_from_s + (turn < count ? turn * gap_s : SLOT_S) - into_slot_s;
        Py_SETREF(master->_topic, Py_NewRef(turn >= count || turn * sparse % count < sparse ? tools.sparse_topic : tools.dense_topic));
    }
    it->node._time_due_s = master->_due_s;
    return release(&held);
}

/* Copies one microphone's samples to behind the first `used`. Returns how many, or -1 if they are not that or do not fit. */
static Py_ssize_t copy_samples(Routine *it, PyObject *samples, Whole used) {
    Py_buffer view;
    if (!samples || PyObject_GetBuffer(samples, &view, PyBUF_RECORDS_RO)) return -1;
    const bool is_one = view.ndim == 2 && view.shape[0] == 1 && view.strides[1] == 4 && !strcmp(view.format, "f");
    const Py_ssize_t count = is_one && view.shape[1] <= MOST_UNCUT - used ? view.shape[1] : -1;
    if (count > 0) memcpy(it->uncut + used, view.buf, 4 * count);
    PyBuffer_Release(&view);
    return count;
}

/* `Node._dispatch`. Returns false, with nothing changed, if any input is news. */
static bool take_inputs(Routine *it, PyObject *now_s, PyObject *inputs) {
    HOLDING;
    Capture *capture = &it->capture;
    PyObject *all = HOLD(PySequence_Fast(inputs, "inputs are a sequence")), *late_s = NULL, *first = NULL;
    Py_ssize_t count = 0;
    bool is_routine = all;
    for (Py_ssize_t i = 0; is_routine && i < PySequence_Fast_GET_SIZE(all); i++) {
        PyObject *input = PySequence_Fast_GET_ITEM(all, i), *kind = (PyObject *)Py_TYPE(input);
        if (kind == tools.Overslept && !late_s) {
            late_s = HOLD(PyObject_GetAttr(input, name.late_s));
            is_routine = late_s && PyFloat_AsDouble(late_s) <= it->terms.usual_late_s;
        } else if (kind == tools.Capture && !first) {
            first = HOLD(PyObject_GetAttr(input, name.first_sample));
            count = copy_samples(it, HOLD(PyObject_GetAttr(input, name.samples)), capture->_uncut_to - capture->_uncut_from);
            is_routine = count > 0 && PyLong_AsLongLong(first) == capture->_uncut_to && capture->_uncut_to + count <= it->terms.last_sample;
        } else is_routine = false;
    }
    PyObject *oversleep = is_routine && late_s ? HOLD(PyTuple_Pack(2, late_s, now_s)) : NULL;
    if (oversleep) PyList_Append(it->terms.put_off, oversleep);
    if (is_routine && first) capture->delivered_until_s = (double)(capture->_uncut_to += count) / RATE_HZ;
    return release(&held) && is_routine;
}

static PyObject *routine_step(Routine *it, PyObject *const *arguments, Py_ssize_t count) {
    if (count != 2) return PyErr_Format(PyExc_TypeError, "it takes a time and the inputs");
    const double now_s = PyFloat_AsDouble(arguments[0]);
    if (PyErr_Occurred()) return NULL;
    const bool is_in_time = it->is_open && it->terms.from_s <= now_s && now_s < it->terms.until_s;
    if (!is_in_time || isnan(room_s(it, now_s - sound_late_s(it))) || !take_inputs(it, arguments[0], arguments[1]))
        return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
    Node *node = &it->node;
    PyObject *effects = PyList_New(0);
    if (effects && it->master.owner && now_s >= node->_time_due_s && !beat(it, now_s, effects)) Py_CLEAR(effects);
    if (effects && now_s >= node->needs_sound_at_s && !process_audio(it, now_s, effects)) Py_CLEAR(effects);
    node->wake_at_s = fmin(fmin(node->_audio_due_s, node->_time_due_s), fmin(node->_review_by_s, node->_keeper_due_s));
    return effects;
}

static PyObject *routine_close(Routine *it, PyObject *Py_UNUSED(nothing)) {
    HOLDING;
    if (!it->is_open) Py_RETURN_NONE;
    it->is_open = false;
#define GIVE_BACK(S, part, parent, attribute) if (!give_back(&it->part, S##_fields)) return NULL;
    PARTS(GIVE_BACK)
    CALL(it->terms.take_back, BYTES(it->uncut, 4 * (it->capture._uncut_to - it->capture._uncut_from)), it->cuts, it->sent);
    return release(&held) ? Py_NewRef(Py_None) : NULL;
}

static bool open_routine(Routine *it, PyObject *terms) {
    if (!tools.owner || terms == Py_None) return refuse("it has no tools, or no terms");
    if (!borrow(&it->terms, Terms_fields, Py_NewRef(terms))) return false;
#define BORROW(S, part, parent, attribute) { \
    static PyObject *its; \
    if (!its && !(its = PyUnicode_InternFromString(#attribute))) return false; \
    if (it->parent.owner && !borrow(&it->part, S##_fields, PyObject_GetAttr(it->parent.owner, its))) return false; \
}
    PARTS(BORROW)
    const bool is_whole = it->link.owner && it->clock.owner && it->capture.owner && it->sketcher.owner && it->sketch_sealing.owner;
    if (!is_whole || !PyList_Check(it->sketcher._blocks) || (it->master.owner && !(it->beacon_sealing.owner && it->beacons.count > 0)))
        return refuse("the terms lack a part");
    if (!PyArg_ParseTuple(it->clock.line, "dddd", &it->line.local_s, &it->line.room_s, &it->line.span_s, &it->line.rate)) return false;
    for (const Py_ssize_t all = PySequence_Size(it->clock.knots); it->knot_count < Py_MIN(all, KNOTS); it->knot_count++) {
        HOLDING;
        Knot *knot = it->knots + it->knot_count;
        PyObject *given = HOLD(PySequence_GetItem(it->clock.knots, it->knot_count));
        if (given) PyArg_ParseTuple(given, "ddd", &knot->local_s, &knot->count_s, &knot->drift);
        if (!release(&held)) return false;
    }
    const Py_ssize_t count = PyErr_Occurred() ? -1 : copy_samples(it, it->capture._uncut, 0);
    if (count < 0 || count != it->capture._uncut_to - it->capture._uncut_from) it->terms.until_s = -INFINITY;
    if (!(sample_at(it, it->capture._next_slot) >= it->capture._uncut_from + tools.reach)) it->terms.until_s = -INFINITY;
    if (PyErr_Occurred() || !(it->cuts = PyList_New(0)) || !(it->sent = PyList_New(0))) return false;
    it->is_open = it->terms.until_s > -INFINITY;
    /* The count is in each nonce, so the link must fail rather than seal with it meanwhile. */
    return !(it->is_open && PyObject_SetAttr(it->link.owner, name._sent, Py_None));
}

static PyObject *routine_new(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    PyObject *terms;
    Routine *it = PyArg_UnpackTuple(arguments, "Routine", 1, 1, &terms) ? PyObject_New(Routine, type) : NULL;
    if (!it) return NULL;
    memset((char *)it + offsetof(Routine, terms), 0, offsetof(Routine, uncut) - offsetof(Routine, terms));
    if (!open_routine(it, terms)) Py_CLEAR(it);
    return (PyObject *)it;
}

static void routine_free(Routine *it) {
#define LET_GO(S, part, parent, attribute) let_go(&it->part, S##_fields);
    PARTS(LET_GO)
    let_go(&it->terms, Terms_fields);
    Py_XDECREF(it->cuts), Py_XDECREF(it->sent);
    PyObject_Free(it);
}

static PyMethodDef routine_methods[] = {
    {"step", (PyCFunction)(void *)routine_step, METH_FASTCALL, NULL}, {"close", (PyCFunction)routine_close, METH_NOARGS, NULL}, {0}};
static PyMemberDef routine_members[] = {
    {"wake_at_s", T_DOUBLE, offsetof(Routine, node.wake_at_s), READONLY},
    {"needs_sound_at_s", T_DOUBLE, offsetof(Routine, node.needs_sound_at_s), READONLY}, {0}};

static PyTypeObject routine_type = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "micmesh.node.sender._routine.NativeRoutine",
    .tp_basicsize = sizeof(Routine),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = routine_new,
    .tp_dealloc = (destructor)routine_free,
    .tp_methods = routine_methods,
    .tp_members = routine_members,
};

static PyObject *equip(PyObject *module, PyObject *given) {
    return borrow(&tools, Tools_fields, Py_NewRef(given)) ? Py_NewRef(Py_None) : (let_go(&tools, Tools_fields), NULL);
}

static PyMethodDef methods[] = {{"equip", equip, METH_O, NULL}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_routine", NULL, -1, methods};

PyMODINIT_FUNC PyInit__routine(void) {
#define INTERN(it) PyUnicode_InternFromString(#it)
#define INTERN_NAME(it) name.it = INTERN(it);
    NAMES(INTERN_NAME)
    name.of_signal = Py_BuildValue("NNN", INTERN(fine), INTERN(smeared), INTERN(held_ms));
    name.of_sketches = Py_BuildValue("NNN", INTERN(first_slot), INTERN(sketches), INTERN(sent_kbps));
    name.of_beacon = Py_BuildValue("(N)", INTERN(count_s));
    PyObject *made = PyErr_Occurred() ? NULL : PyModule_Create(&definition);
    if (made && PyModule_AddType(made, &routine_type)) Py_CLEAR(made);
    return made;
}
