# Cost by circuit and batch size, beside 0.3.0

## Method

Two local clusters of two workers ran the same CSV files alternately through `keylease run --check`: 0.3.0 at `full`, and this
version at `auto`. Every result was within its bound. The machine was a 32-vCPU Zen 5 guest at a load of 55 to 140, so only ratios count.
`prototypes/compare_releases.py` is the script. The first four circuits follow the benchmark's recipes, and the others were not tuned for:

| Circuit | Function |
|---|---|
| Tanh network | 30 features, 10 hidden units, a sigmoid |
| Energy | 500 samples, a convolution of 9 taps, squares and their sum |
| Moments | 12 features, a quadratic and `sum_records` |
| Poisson | 7 features, a dot product and `exp` |

Batches of 1 and 100 are the median of three rounds of 6 and 4 jobs, with warm keys. Larger ones have both of two single jobs, of which the
first starts without that plan's keys. Only two circuits ran on 1,000,000 records; the others would have taken too much disk or time under 0.3.0.
Bytes are calculated from the plans, with whole chunks except for the small coefficient batches. Each cell is 0.3.0, then this version.

## Results

| Circuit | Records | Workers, core-ms | Ratio | Input kB | Result kB | Key MB |
|---|---|---|---|---|---|---|
| Risk score, 60 features | 1 | 140 → 21 | 6.7 | 1,311 → 149 | 410 → 95 | 112 → 50 |
| | 100 | 122 → 22 | 5.5 | 1,311 → 298 | 410 → 107 | 112 → 45 |
| | 1,000,000 | 407,000, 353,000 → 8,600, 12,200 | 47, 29 | 5,121,000 → 2,162,000 | 1,601,000 → 16,400 | 112 → 8 |
| Matrix, 64 × 64 | 1 | 35 → 6.0 | 5.8 | 389 → 1 | 410 → 16 | 19 → 0.1 |
| | 100 | 32 → 8.1 | 4.0 | 389 → 37 | 410 → 85 | 19 → 0.1 |
| | 100,000 | 10,700, 12,200 → 2,500, 1,090 | 4.3, 11 | 152,000 → 36,200 | 160,000 → 46,800 | 19 → 0 |
| Rolling sum | 1 | 11 → 2.1 | 5.1 | 205 → 2 | 410 → 18 | 4 → 0 |
| | 100 | 18 → 3.5 | 5.1 | 410 → 97 | 819 → 196 | 4 → 0 |
| | 30,000 | 2,620, 2,420 → 330, 290 | 7.9, 8.4 | 96,100 → 28,900 | 192,000 → 57,200 | 4 → 0 |
| Deep network | 1 | 733 → 177 | 4.1 | 2,970 → 1,127 | 410 → 254 | 1,828 → 539 |
| | 100 | 1,310 → 347 | 3.8 | 5,939 → 2,253 | 819 → 508 | 1,828 → 539 |
| | 1,000 | 11,500, 11,200 → 3,080, 3,150 | 3.7, 3.6 | 47,500 → 18,000 | 6,550 → 4,070 | 1,828 → 539 |
| Tanh network | 1 | 309 → 181 | 1.7 | 2,232 → 2,253 | 410 → 221 | 345 → 201 |
| | 100 | 309 → 240 | 1.3 | 2,232 → 2,253 | 410 → 221 | 345 → 201 |
| | 30,000 | 20,500, 19,900 → 7,910, 5,880 | 2.6, 3.4 | 132,000 → not recorded | 24,200 → not recorded | 345 → 201 |
| Energy | 1 | 24 → 9.3 | 2.6 | 758 → 67 | 778 → 131 | 44 → 12 |
| | 100 | 180 → 68 | 2.6 | 3,031 → 1,000 | 3,113 → 1,967 | 44 → 12 |
| | 5,000 | 6,440, 6,470 → 4,770, 3,320 | 1.4, 1.9 | 119,000 → 47,700 | 122,000 → 93,800 | 44 → 12 |
| Moments | 1 | 50 → 11 | 4.5 | 758 → 84 | 778 → 164 | 31 → 6 |
| | 100 | 46 → 11 | 4.2 | 758 → 84 | 778 → 164 | 31 → 6 |
| | 100,000 | 940, 900 → 1,250, 510 | 0.7, 1.7 | 74,300 → 50,400 | 778 → 1,967 | 31 → 5 |
| Poisson | 1 | 58 → 15 | 4.0 | 1,126 → 98 | 410 → 97 | 46 → 15 |
| | 100 | 62 → 14 | 4.5 | 1,126 → 98 | 410 → 97 | 46 → 15 |
| | 1,000,000 | 22,800, 22,100 → 3,990, 3,430 | 5.7, 6.4 | 551,000 → 203,000 | 200,000 → 18,400 | 46 → 6 |

The timings precede the fitted chains for deep polynomials and the shorter results below, except for the million risk scores. The bytes of moments and
Poisson follow those chains. The script then summed the times of live threads, which lost some of 0.3.0's in one round of the deep network.

Core-seconds of all servers, for the large batches:

| Circuit | Records | 0.3.0 | This version | Ratio |
|---|---|---|---|---|
| Risk score | 1,000,000 | 543, 482 | 36.5, 39.6 | **14.9, 12.2** |
| Matrix | 100,000 | 21.5, 22.8 | 9.8, 5.8 | 2.2, 3.9 |
| Rolling sum | 30,000 | 8.8, 7.7 | 2.7, 2.7 | 3.2, 2.9 |
| Deep network | 1,000 | 17.8, 14.6 | 5.6, 5.2 | 3.2, 2.8 |
| Tanh network | 30,000 | 28.0, 26.3 | 12.6, 10.4 | 2.2, 2.5 |
| Energy | 5,000 | 10.8, 11.1 | 9.4, 7.7 | 1.1, 1.4 |
| Moments | 100,000 | 2.6, 2.6 | 3.4, 1.8 | 0.8, 1.5 |
| Poisson | 1,000,000 | 37.2, 35.6 | 9.2, 7.4 | 4.0, 4.8 |

Each pair of the risk score started new clusters **on a memory file system**, because the disk lacked the room. That spares both versions their disk
writes, and this version's stores have the larger share, so the ratio on a disk may be lower. These figures include the servers' idle time,
which favors the shorter run.

## The worst gaps

- **Energy** returned two whole limbs for seven numbers. A result on several primes now sends one repetition of c0, which halves it: 6.6 MB for 700
  records. Its arithmetic per slot is the same in any ring, so little else is gained once 0.3.0's ciphertexts are full. It was not timed again on a cluster.
- **The tanh network** needed 11 limbs, and so the ring of `full`. With the later chains for deep polynomials, one record takes 922 + 135 kB and 172 MB of
  keys. It was not timed again.
- **Moments** is a job of a few seconds, whose first run includes its compilation and keys.
