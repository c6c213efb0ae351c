# Overload and the main job, at 400 and 1,000 nodes

## The questions

They were written before any machine was started. One machine cannot answer them: it mounts about 50 nodes, and its leaders have quick cores and no round trips.

1. What is the council's leader doing while 1,000 nodes are founded? Nobody has profiled a seat.
2. Does `shot` still collapse at 1,000 nodes, now that [SURGE-3](../bugs/stalls/surge-3-a-busy-directory-after-a-new-term.md) is mended, and where does its time go?
3. At 400 nodes, what limits `render` flat out, the cold peak and one lock? Is farm-1's table clean?
4. After the changes, the same again, with both builds on the same machines.

The smallest cluster for these has five nodes on each machine of five cores: 200 machines, and then 80 of them.

After the first run we added one, for six machines: why does the frame take 47 ms, when its round trips come to 14? What do their bare links and disks take?

## Restarting all

The results follow.
