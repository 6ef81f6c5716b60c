"""Small building blocks: units, FFT, STFT, resampler, high-pass filter and multilayer perceptron."""
