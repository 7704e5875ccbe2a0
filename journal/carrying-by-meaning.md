# A value is carried by its meaning

## The problem

A new report took each value whose key the new form marked. Testers got 21 ft as 21 m, an internal remark in the customer's copy, open findings dropped, and a closed one reopened. Each came from reading one form only.

## The rule

`CarriedValue` walks the earlier report with both forms at hand. Every filled place is carried, declined on purpose, or named. A test of 120 random pairs of fields asserts which.

| When two fields differ | Outcome |
| --- | --- |
| Refuse the start | On paper. One changed unit would stop every ship's next survey, and only an admin could mend it. |
| Carry, and warn | On paper. The wrong figure would be stored, and the warning gone at the next tap. |
| **Leave it out, and name it** | Chosen. Last year's report still has it. |

| What makes two fields one | Why |
| --- | --- |
| The type, the unit, and the label of the chosen value | They are what a reader sees beside the value. One line and several are one type, and so are cards and tables. |
| Secrecy, both ways | A public finding that turned internal would vanish from the customer's copy. |
| The title, only between two forms | Versions reword their questions all the time, but two forms may both have a `q1`. |

A version that keeps a key and asks another question under it cannot be told from a rewording.
