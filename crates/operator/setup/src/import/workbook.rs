//! Reads a workbook cell by cell, as one stray cell can make a sheet's rectangle vast.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use calamine::{Cell, Data, DataRef, Dimensions, ExcelDateTime, Reader, SheetType, Sheets};
use harbor_region::FileError;
use harbor_region::input::{HEADER_WITHIN_ROWS, quoted};

use super::columns::{Column, Header};
use super::sheet::{MOST_COLUMNS, MOST_ROWS, Origin, Sheet, lost_above_header, no_header, too_long};

/// The rows that are not empty, by their places from zero.
type Rows = BTreeMap<usize, Vec<String>>;

/// Stands in a cell whose formula was written by a program that works none out.
const NO_VALUE: &str = "\0";

/// The first sheet that has the header.
pub fn sheet(path: &Path) -> Result<Sheet, FileError> {
    let mut workbook = calamine::open_workbook_auto(path).map_err(FileError::new)?;
    let mut found: Option<Sheet> = None;
    let tabs = workbook.sheets_metadata().iter().filter(|tab| tab.typ == SheetType::WorkSheet);
    for name in Vec::from_iter(tabs.map(|tab| tab.name.clone())) {
        let rows = rows(&mut workbook, &name)?;
        let is_whole = rows.len() <= MOST_ROWS;
        let mut rows = rows.into_iter().map(|(row, cells)| (Origin::Row(row + 1), cells));
        let mut top = rows.by_ref().take(HEADER_WITHIN_ROWS);
        let mut notes = Vec::new();
        let header = top.find_map(|(origin, cells)| {
            let header = Header::of(&Vec::from_iter(cells.iter().map(String::as_str)));
            notes.extend(lost_above_header((origin, &cells.join(" "))).filter(|_| header.is_none()));
            header
        });
        match (header, &mut found) {
            (Some(_), None) if !is_whole => return Err(too_long()),
            (Some(header), None) => {
                let mut sheet = Sheet { notes, ..Sheet::new(header, rows.collect()) };
                check_formulas(&mut sheet)?;
                merges(&mut workbook, &name)?.iter().for_each(|merge| fill_down(&mut sheet, merge));
                found = Some(sheet);
            }
            (Some(_), Some(first)) => {
                first.notes.push(format!("the sheet {} lists sites too, and is not read", quoted(&name)))
            }
            (None, _) => {}
        }
    }
    found.ok_or_else(no_header)
}

fn check_formulas(sheet: &mut Sheet) -> Result<(), FileError> {
    for (origin, row) in &mut sheet.rows {
        for (index, cell) in row.iter_mut().enumerate().filter(|(_, cell)| *cell == NO_VALUE) {
            if let Some(column) = sheet.header.column_at(index) {
                let heading = quoted(sheet.header.heading(column));
                return Err(origin.error(format!(
                    "the formula under {heading} has no value; open the workbook and save it again"
                )));
            }
            cell.clear();
        }
    }
    sheet.rows.retain(|(_, row)| row.iter().any(|cell| !cell.is_empty()));
    Ok(())
}

/// The library doesn't tell those of an `.ods` file.
fn merges(workbook: &mut Sheets<BufReader<File>>, name: &str) -> Result<Vec<Dimensions>, FileError> {
    match workbook {
        Sheets::Xlsx(book) => book.merge_cells_by_sheet_name(name).map_err(FileError::new),
        Sheets::Xlsb(book) => book.merge_cells_by_sheet_name(name).map_err(FileError::new),
        Sheets::Xls(book) => book.merge_cells_by_sheet_name(name).map_err(FileError::new),
        Sheets::Ods(_) => Ok(Vec::new()),
    }
}

/// A cell that is merged down several rows holds for each. But its residents are there only once.
fn fill_down(sheet: &mut Sheet, merge: &Dimensions) {
    let (index, lines) = (merge.start.1 as usize, [merge.start.0, merge.end.0].map(|row| row as usize + 1));
    let after = |line| sheet.rows.partition_point(|row| matches!(row.0, Origin::Row(own) if own <= line));
    let range = after(lines[0] - 1)..after(lines[1]);
    let Some([(origin @ Origin::Row(_), first), rest @ ..]) = sheet.rows.get_mut(range) else { return };
    let is_top = matches!(*origin, Origin::Row(line) if line == lines[0]);
    let Some(cell) = first.get(index).filter(|cell| is_top && !cell.is_empty() && !rest.is_empty()) else {
        return;
    };
    match sheet.header.column_at(index) {
        None => {}
        Some(Column::Residents) => sheet
            .notes
            .push(origin.error("the residents of a merged cell all count for its first site").to_string()),
        Some(_) => rest.iter_mut().for_each(|(_, row)| {
            row.resize(row.len().max(index + 1), String::new());
            row[index].clone_from(cell);
        }),
    }
}

/// It stops one row past the limit.
fn rows(workbook: &mut Sheets<BufReader<File>>, name: &str) -> Result<Rows, FileError> {
    let placed = |cell: Cell<DataRef>| {
        let (row, column) = cell.get_position();
        (row as usize, column as usize, Data::from(cell.get_value().clone()))
    };
    match workbook {
        Sheets::Xlsx(book) => {
            let mut cells = book.worksheet_cells_reader(name).map_err(FileError::new)?;
            gather(|| {
                Ok(cells.next_cell_with_formula_metadata().map_err(FileError::new)?.map(|cell| {
                    let has_no_value = cell.formula.is_some() && cell.value == DataRef::Empty;
                    placed(Cell::new(
                        cell.pos,
                        if has_no_value { DataRef::SharedString(NO_VALUE) } else { cell.value },
                    ))
                }))
            })
        }
        Sheets::Xlsb(book) => {
            let mut cells = book.worksheet_cells_reader(name).map_err(FileError::new)?;
            gather(|| Ok(cells.next_cell().map_err(FileError::new)?.map(placed)))
        }
        // The library reads these whole as it opens them.
        Sheets::Xls(_) | Sheets::Ods(_) => {
            let range = workbook.worksheet_range(name).map_err(FileError::new)?;
            let (top, left) = range.start().map_or((0, 0), |(row, column)| (row as usize, column as usize));
            let mut cells = range.used_cells();
            gather(|| Ok(cells.next().map(|(row, column, data)| (top + row, left + column, data.clone()))))
        }
    }
}

fn gather(
    mut next: impl FnMut() -> Result<Option<(usize, usize, Data)>, FileError>,
) -> Result<Rows, FileError> {
    let mut rows = Rows::new();
    while let Some((row, column, data)) = next()?.filter(|_| rows.len() <= MOST_ROWS) {
        let text = match data {
            Data::DateTime(time) => as_typed(time),
            data => data.to_string().trim().to_owned(),
        };
        if !text.is_empty() && column < MOST_COLUMNS {
            let cells = rows.entry(row).or_default();
            cells.resize(cells.len().max(column + 1), String::new());
            cells[column] = text;
        }
    }
    Ok(rows)
}

/// A spreadsheet takes 53:54:22 for a time, and stores it as a number of days.
fn as_typed(time: ExcelDateTime) -> String {
    if time.is_datetime() && time.as_f64() >= 360.0 / 24.0 {
        let (year, month, day, ..) = time.to_ymd_hms_milli();
        return format!("{year}-{month:02}-{day:02}");
    }
    let (sign, ms) =
        (if time.as_f64() < 0.0 { "-" } else { "" }, (time.as_f64().abs() * 86.4e6).round() as u64);
    let (hours, minutes, seconds) = (ms / 3_600_000, ms / 60_000 % 60, (ms % 60_000) as f64 / 1e3);
    // 53:54.5 is stored as minutes and seconds, so with no hours it can't be told what was meant.
    let doubt = if hours == 0 && time.is_datetime() { " (stored as a time)" } else { "" };
    format!("{sign}{hours}:{minutes:02}:{seconds}{doubt}")
}
