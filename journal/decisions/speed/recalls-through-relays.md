# Recalls through relays

**Problem.** A recall costs a leader's thread time for each holder, and every mount holds the tokens of the root and of a shared scene. By the code's costs, a recall from all takes 48 ms with 400 mounts,
247 with 4,000 and about 580 with 10,000, and the shard answers little else meanwhile.

**Choice.** From level 9, a leader with over 128 holders to ask gives each 64 neighbours to another storage node, which asks them side by side and returns the answers that come within 100 ms.
Only a holder's own word ends its token, as before. Every other holder is then asked directly, so revoking a silent one is unchanged.

**Gain.** In the simulator, with a prototype on 0.3.1, a leader made 16 calls for 999 holders, not 999. It has not been timed on real machines.
`cargo run --release -p baton-sim --example growth 400 590` counts this and the other messages that grow with the cluster.

**Cost.** There is one more hop each way. A slow holder delays its 63 neighbours' answers by 100 ms, and a dead relay by 200 ms, until the council finds it silent.
A relay that only the leader cannot reach costs that at every such recall.

**Not built.** `Push` and `Refresh` still go to each mount directly. A census has since taken the same way, with a second for its relays to gather.
