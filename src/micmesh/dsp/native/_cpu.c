/* Says which of the variants that setup.py builds this processor can run. */
#include <Python.h>

#define HAS __builtin_cpu_supports

static PyObject *variants(PyObject *module, PyObject *nothing) {
    const char *names = "plain";
#ifdef __x86_64__
    if (HAS("avx2") && HAS("fma")) {
        const int is_wide = HAS("avx512f") && HAS("avx512bw") && HAS("avx512dq") && HAS("avx512vl") && HAS("avx512vnni");
        names = is_wide ? "avx512 avx2 plain" : "avx2 plain";
    }
#endif
    return PyUnicode_FromString(names);
}

static PyMethodDef methods[] = {{"variants", variants, METH_NOARGS, NULL}, {0}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_cpu", NULL, -1, methods};

PyMODINIT_FUNC PyInit__cpu(void) { return PyModule_Create(&definition); }
