"""Trains the speaker embedding by knowledge distillation: a large model hears a clean voice, ours a degraded one."""
