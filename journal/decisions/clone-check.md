# The clone check

## Problem

No hook knows every generator, so `deploy` compares clones. The starting rule was: resume 16 clones
of image A and a few of image B, and reject a value that recurs under A but never appears under B.
Worked through on paper, that rule rejects ordinary functions:

- A timestamp in seconds recurs in A's clones, and B's clones run a second later.
- Generations are microsecond timestamps, so IDs of one image's clones share a prefix.
- 48 draws from a range of 1,000 collide with a probability of 68%, and B rarely has that value.

## Schedule

| Option | Result |
|---|---|
| All of A, then all of B | Every function of time separates the images. |
| Concurrent clones | Two of A can share a millisecond that no clone of B sees. |
| One clone at a time, alternating (chosen) | A non-decreasing function of time that is equal in two clones of A is equal in the clone of B between them. This holds at any resolution, with no parsing of time formats. |

Alternating needs 16 clones of B as well. That also makes the images exchangeable, which the
statistics rely on. The cost is 32 resumes and 96 requests for each probe.

## Deciding

Guessing a value's entropy from its text does not work: a random choice among 200 constant UUIDs
looks exactly like the output of a frozen generator. What differs is whether collisions cross images.

1. **Full repeats.** A feature in all 16 clones of one image and none of the other has a chance of at
   most 2^-32. Each image must have one at the same location. Candidates come from one clone and
   shrink with each further clone, so memory is that of one clone's features.
2. **Partial repeats.** A thread pool gives each clone a different subset of the frozen values. For
   each location, a permutation test takes the sets of clones that share features, most features
   first, until one spans both images. The ordering ignores the images, so the p-value needs no
   correction for where it stops. The level is 10^-4, divided among the locations.

## Features, and two wrong guesses

| Features | Result in simulation |
|---|---|
| Every 8-byte run, skipping those that end in a number's leading digits | Not run. `took 3 ms` still separates the images if one is consistently faster. |
| Every 8-byte run, after removing the two leading digits of each number | False alarm in the 23rd simulated deploy, on an ISO timestamp. |
| Runs only within tokens, plus each token's prefix and suffix (chosen) | No false alarm in 180,000 deploys (6 functions, 30,000 seeds each). |

The alternation argument covers prefixes of a time, but a single digit of it is periodic. With steady
latency, the period of one A-B pair can match that digit's period, and a run made of that digit and
constant text then separates the images. Within a token, a feature has at least four varying
characters, which such a resonance does not reproduce.

Short values would be invisible, so the hash of a clone's whole sequence at a location is a feature
too. It finds frozen dice rolls and shuffles.

With the chosen features, each of 13 frozen cases was found in 2,000 of 2,000 simulated deploys, as
were pools of 2, 8 and 32 threads. The test suite runs 1,000 and 100 seeds.

## Cost

Time for 96 outputs of about 6 MB each, in a release build on one core of a busy machine. The peak
memory over all four was 1.0 GiB, of which the outputs themselves are 0.55 GiB.

| Output | Time |
|---|---|
| A constant string | 1.1 s |
| A random hex string | 6.0 s |
| 100,000 JSON records | 17 s |
| An array of 3 million digits | 47 s |

## Secrets in locations

A path can itself be a secret, as in `{"<card number>": ...}`. A key appears in a message only if it
looks like a name and both images produced it. Any other key is compared as a value and shown as `*`.
