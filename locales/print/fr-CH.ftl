# Swiss formats. Everything else is as in fr.ftl. This file is model-made.
format-decimal-separator = { "." }
format-date = { $day }.{ $month }.{ $year }
