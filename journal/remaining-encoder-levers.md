# What else lowers the bits of a large channel

## Problem

The [high effort](encoder-effort.md) misses the goal of half the bits on held-out clips, and the lowest rung has lost about 2 dB. This entry
measures further settings. Each ran only on the tuning clips. [A later entry](rate-factors.md) says which were adopted.

## Method

Six tuning clips of 3 s were encoded as a host would, and then by ffmpeg 5.1 with the high effort's options and one change. Each rung was scaled to its clip's
size with `bicubic`, and compared with the clip. Bits are a share of those of `219071b`, and PSNR (luma) and SSIM are mean changes in dB.
The clip with small print is a new pan over a photograph. VMAF is not measured: Debian and conda-forge have no package of it, and the package lists of PyPI, npm and Go show none from its makers.

## The top rung

| Change, by itself | Bits | PSNR | SSIM | Bits at the first row's PSNR (estimated from the first two rows) |
|---|--:|--:|--:|--:|
| None | 0.472 | -0.62 | -0.99 | 1 |
| CRF +2 | 0.363 | -1.46 | -1.55 | 1 |
| A VBV buffer of 1 s | 0.473 | -0.62 | -0.98 | 1.00 |
| `nr=200` | 0.459 | -0.86 | -1.09 | 1.05 |
| `hqdn3d=1.5:1:3:3` | 0.428 | -1.12 | -1.27 | 1.06 |
| No adaptive quantization | 0.446 | -0.57 | -1.11 | 0.93, and 1.00 by SSIM |
| `subme=9`, `trellis=2`, more partitions, for 1.4 times the CPU | 0.438 | -0.66 | -1.05 | 0.94 |
| A lookahead of 3 | 0.530 | -0.29 | -0.77 | 1.01 |
| A lookahead of 30, which adds 0.9 s | 0.641 | +0.56 | -0.13 | 0.94 |
| Two B-frames | 0.395 | -1.45 | -1.46 | 1.08 |

Noise reduction loses, because the reference has the noise. The limit on delay costs little: a lookahead of a whole keyframe interval gains about 6%.
Keyframes take 28% of a clip's bits on average, so an interval of 2 s could save at most 14%. These levers do not close the distance from 0.79 to 0.5.

## The rungs between the lowest and the top

These lose more by scaling than by quantization, and `area`, applied from each rung to the next, blurs them.

| Change | Bits | PSNR | SSIM | Chroma PSNR |
|---|--:|--:|--:|--:|
| None | 0.585 | +0.34 | -0.01 | -0.11 |
| CRF +3 | 0.397 | -0.28 | -0.51 | -1.03 |
| `area`, directly from the source | 0.591 | +0.71 | +0.16 | -0.10 |
| `bicubic` | 0.602 | +0.94 | +0.28 | +0.01 |
| `lanczos` | 0.620 | +1.16 | +0.38 | 0.00 |
| `lanczos`, CRF +3 | 0.424 | +0.51 | -0.13 | -0.90 |

The scaler is the largest lever: the last row has 28% fewer bits than the first and more luma PSNR, but less SSIM and chroma PSNR.

## The lowest rung

| Change | Bits | PSNR | SSIM | Largest part, as a share of that of `219071b` |
|---|--:|--:|--:|--:|
| None | 0.481 | -1.66 | -0.95 | 0.46 |
| `lanczos` | 0.492 | -1.37 | -0.83 | 0.46 |
| CRF +6 | 0.444 | -1.47 | -0.91 | 0.45 |
| A VBV buffer of 1 s | 0.507 | -1.18 | -0.70 | 0.73 |
| That buffer, and CRF +10 | 0.404 | -1.28 | -0.83 | 0.59 |

A higher CRF gives a better picture in fewer bits here, because keyframes then get a larger share: 19% instead of 13%.
