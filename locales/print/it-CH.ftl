# Swiss formats. Everything else is as in it.ftl. This file is model-made.
format-decimal-separator = { "." }
format-group-separator = ’
format-money = { $currency }{ "\u00A0" }{ $amount }
format-date = { $day }.{ $month }.{ $year }
