# Which promises commit 6737554 kept

The [list of promises](../../docs/promises.md) was drawn up from that commit's documents, and these were the first verdicts. They are where the list of bugs began.

| Id | Verdict |
|---|---|
| B1 | broken: C2, C3, F6 |
| B2 | broken: A2, C1, C2, F1, F2, F4, F6, F7, K1 to K5, O1 to O4 |
| B3 | broken: F7, N1 |
| B4 | broken: K3 (AIO; plain `pread` held) |
| B5 | broken: K11 (`stat` and `fstat` held) |
| B6 | broken: K3, K7 |
| B7 | broken: K3 |
| B8 | broken: K3, K7, N4, R3 |
| B9 | broken: F4, K9, L3 |
| B10 | broken: F3, F4, K2, K3 |
| B11 | held |
| B12 | held |
| B13 | broken: K8, N1 |
| B14 | broken: N2 |
| B15 | broken: K1, K5, K6 |
| B16 | broken: F1, F2, F4, K1 |
| B17 | broken: K3, K7 |
| B18 | broken: F7, K7, L2, N4 |
| B19 | broken: C1, O2, O3 |
| B20 | broken: W3, W4 |
| B21 | broken: K10, W8 |
| B22 | broken: F5, F9, K10, K12, K13, N2, N3, R1, W1, W2, W5 to W7 |
| B23 | broken: K8 |
| B24 | broken: N3 |
| B25 | broken: R3 to R5, R7 |
| B26 | not checked |
| B27 | not checked |
| B28 | broken: R2, W3 |
| B29 | not checked |
| D1 | held; but see O3 and O4 |
| D2 | broken: N1 (an exchange is seen late; one winner held) |
| D3 | broken: K3, K7 |
| D4 | held, for synced writes; the one second is not checked |
| D5 | broken: F6 |
| D6 | broken: F5, R2, W1 |
| D7 | broken: W8 |
| D8 | held |
| D9 | broken: F9, K13 |
| D10 | broken: K2 |
| D11 | not checked |
| D12 | held; `telldir` is not checked |
| D13 | broken: F3, F8, F10, W4, W6 |
| D14 | broken: F1, F2, F4 |
| D15 | broken: K3, K7, N4, R3 |
| D16 | broken: F6, K2, K4 |
| D17 | broken: K8 |
| D18 | broken: N2, N3 |
| D19 | broken: K11, L1 |
| D20 | broken: R5 |
| D21 | broken: W1, W3, W4, W8 |
| D22 | held |
| D23 | held, for a link cut one way |
| D24 | held |
| D25 | broken: A8 |
| D26 | broken: P5, P6, R8 |
| D27 | not checked |
| D28 | not checked; but see F2 and F6 |
| D29 | broken: O1, O3 |
| D30 | broken: C3, C4 |
| D31 | broken: A6 |
| D32 | broken: R1, R4, R6, R7 |
| D33 | broken: C2, R2, W3 |
| D34 | broken: C2, O2, O4, R2 |
| D35 | broken: A6, C3 |
| D36 | broken: C1, R6 |
| D37 | held: drains, and a rack |
| D38 | broken: A5, A7, O1, O2, R8 |
| D39 | broken: A1 to A4 |
| D40 | broken: P7d |
| D41 | not checked |
| S1 | not checked |
| S2 | broken: A1, A3, P1, P4 |
| S3 | broken: P5 |
| S4 | broken: P2, P3 |
| S5 | not checked |
| S6 | broken: P4 |
| S7 | broken: P3 |
| S8 | broken: P2 |
| S9 | broken: P7b |
| S10 | not checked |
| S11 | broken: P7a |
| X1 | broken: K3 |
| X2 | broken: K3 |
| X3 | broken: K7, N4 |
| X4 | broken: K2 |
| X5 | broken: N1, with no fault |
| X6 | not checked |
| X7 | not checked |
| X8 | broken: K9 (the zeros) |
| X9 | not checked |
| X10 | broken: N2 |
| X11 | broken: K8 |
| X12 | broken: K3, K5, K6 |
| X13 | not shown in nine runs |
| X14 | broken: W1 |
| X15 | broken: O3 |
| X16 | broken: C1, C2 |
| X17 | not checked |
| X18 | broken: W5 (by an overwrite) |
| X19 | broken: F3, K12 |
| X20 | not checked |
