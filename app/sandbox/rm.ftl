# A sample of a cooperative's own language: a few texts in Romansh. They are model-made. All others stay English.
language-name = Rumantsch
language-setting = Lingua
app-tab-home = Entschatta
common-account = Conto
common-receipts = Quittanzas
common-trips = Viadis
common-your-credit = Voss credit
common-charge = Chargiar
common-add-credit = Agiuntar credit
welcome-title = Bainvegni tar Cowbridge
statement-title = Quint { $number }
