# The simulation's last edit met a right refusal

Status: a fault of the simulation, fixed.

In seed 16000000007 a meeting brought a tablet its first records of a space just after its last sync. The calm then had it create a report there, which [is now refused](../what-is-here.md) until the rest has come.

The calm already excused that for a tablet that is joining a long history. It now also excuses that one refusal. My first version excused any refusal in a space that is behind, which a second reader found too loose. Its later syncs must still make that space whole.
