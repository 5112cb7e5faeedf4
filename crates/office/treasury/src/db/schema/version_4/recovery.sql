-- Changes of version 4 to restores and the mirror.

-- Release 0.3.0 took the founding records from any visitor.
DELETE FROM records WHERE record BETWEEN 4294959102 AND 4294967295;
