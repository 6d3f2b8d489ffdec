# A workbook's 53:54:22 was read as 2.246 degrees

Found by the tester `tools`, a model.

**How it showed.** The county landed in the Gulf of Guinea, with no warning. A date among the residents became 43,832 people, and a formula with no stored value an empty cell.

**Cause.** A spreadsheet stores such a cell as a number of days, and every cell was turned into text as a number.

**Fix.** A time is turned back into hours, minutes and seconds, and a date into a date, which no numeric column takes. A time of under an hour is refused, as `53:54.5` is stored like `0:53:54.5`. A formula with no value in a column that is used is refused.

**Test.** `a_workbooks_times_and_dates_are_not_read_as_days` and `a_formula_with_no_value_is_refused` in `harbor-setup`, and the script. No workbook that Excel itself wrote was tried.

**Cost.** None. Formulas are looked at only in `.xlsx` and `.xlsm`, and a writer that stores 0 for each cannot be told from a true 0.
