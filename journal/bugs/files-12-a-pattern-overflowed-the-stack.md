# files-12: a pattern overflowed the stack

**Found** by the tester of files, who also gave the cause. A page of notes could not be reviewed or signed, since Java's engine recurses for each repeat of a group. Fix and test are those of [deps-2](deps-2-a-pattern-jammed-the-app.md).
