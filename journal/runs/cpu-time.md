# The CPU time of a contact
