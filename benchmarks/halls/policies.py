# ruff: noqa
# fmt: off
# mypy: ignore-errors
from micmesh.dsp.guard.policy import *
from scipy.special import expit
def rule(f):
    class P(Policy):
        def _may_have_begun(s,o,active,energy):
            if not o: return super()._may_have_begun(o,active,energy)
            return f(expit(o.margin_logits[1,0]),active,energy)
    return P
def budget(c,keep):
    class P(Policy):
        leak=0.
        def _may_have_begun(s,o,active,energy):
            if not o: return super()._may_have_begun(o,active,energy)
            return expit(o.margin_logits[1,0])>min(.012*(1+c*s.leak),.35)
        def choose(s,o,active,energy,el=False):
            x=super().choose(o,active,energy,el); s.leak=keep*s.leak+(x==2)*(s._quiet_frames>12)*min(energy,3); return x
    return P
ALL={f'r{t}':rule(lambda r,a,o,t=t:r>t) for t in(.012,.03,.08,.35)}
ALL|={f'e{t}':rule(lambda r,a,e,t=t:r>min(.012*(1+t*e),.35)) for t in(3,10,30)}
ALL|={f'b{c},{k}':budget(c,k) for c in(.3,1,3) for k in(.95,.995)}
